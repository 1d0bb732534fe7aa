"""The settings files of earlier releases still load."""

import pytest

import foresum
from foresum.cluster import settings
from foresum.model.tuning import CellTuning, RollupTuning, Tuning


def load(tmp_path, tuning):
    path = tmp_path / "foresum.toml"
    path.write_text(f'coordinators = [{{name = "a"}}]\n[tuning]\n{tuning}')
    return settings.load(path).tuning


def test_former_names_mean_what_they_did(tmp_path):
    tuning = """
    groups = {size = 3, least_groups = 2, idle_silence = 9.0}
    rollups = {least_layout_rows = 5, least_block_rows = 1, cell_rows = 2, total_budget = 2}
    """
    rollups = RollupTuning(total_budget=2.0, least_sharded_rows=5)
    assert load(tmp_path, tuning) == Tuning(cells=CellTuning(3, 2), rollups=rollups)


@pytest.mark.parametrize(
    ("tuning", "complaint"),
    [
        ("groups.size = 3\ncells.size = 4", "unknown field `groups`"),
        ("cells = {least_groups = 3, least_cells = 4}", "unknown field `least_groups`"),
        ("groups = 3", "Expected `object`"),
    ],
)
def test_a_setting_that_is_unclear_is_refused(tmp_path, tuning, complaint):
    with pytest.raises(foresum.Error, match=complaint):
        load(tmp_path, tuning)
