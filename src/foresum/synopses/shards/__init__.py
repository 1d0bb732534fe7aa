"""Shards, which `model.synopses.shards` describes.

`dealing` gives each row its shard, `segments` stores and scans the rows, `building` makes and keeps
the segments, and `access` chooses what a job reads of them.
"""
