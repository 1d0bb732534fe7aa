"""A tree that scans one large table becomes a `Plan`: the leaf, with rollups, samples and bounds.

`flattener` makes one block of its operators, `cut` and `reduce` turn the block's aggregates into
those that a scan can merge, and `compiler` gives them types and writes the plan.
"""
