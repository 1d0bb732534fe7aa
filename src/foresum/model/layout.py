"""This names `Footprint` for the modules that have yet to take it from `model.shards`."""

from foresum.model.shards import Footprint as Footprint
