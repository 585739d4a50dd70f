"""The black-box check across cells. See docs/promises.md."""

import pytest
from audit.cells.checker import check_history
from audit.cells.mutations import list_undetected_defects
from audit.cells.recorder import record_history
from audit.history import read_history

from .harness import Cells


@pytest.mark.cores(4)
@pytest.mark.timeout(3600)
def test_promises_hold_across_cells(cells: Cells, pytestconfig: pytest.Config) -> None:
    path = cells.sandbox.directory / "history.jsonl.gz"
    record_history(cells, path, *map(pytestconfig.getoption, ("seed", "duration_s", "fleet_size")))
    history = read_history(path)
    report = check_history(history)
    print(report.format_text())
    assert not report.violations
    assert list_undetected_defects(history) == []
