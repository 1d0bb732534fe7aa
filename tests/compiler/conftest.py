import pytest

from tests.compiler.runner import Runner
from tests.differential.joined import duck_over
from tests.differential.joining import random_tables


@pytest.fixture(scope="module")
def runner():
    return Runner(*random_tables(seed=3))


@pytest.fixture(scope="module")
def duck(runner):
    return duck_over(runner.large, runner.lookups)
