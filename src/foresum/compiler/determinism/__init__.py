"""Settle all that SQL leaves to the order of rows, so that every attempt gives the same bits.

After `ties.break_ties` and `sums.make_exact`, each operator's rows are a function of the bags of
rows that it reads.
"""
