"""Checks which saved reports tables.py uses again."""

import argparse
import json
from pathlib import Path

import pytest
from tables import collect_reports


def test_report_with_a_violation_is_an_error_and_is_kept(tmp_path: Path) -> None:
    report_path = tmp_path / "dense-1.json"
    text = json.dumps({"violation_count": 1, "generator": {"fell_behind": True}})
    report_path.write_text(text)
    arguments = argparse.Namespace(
        output_directory=tmp_path, seeds=[1], jobs=1, virtual_time=False, program=Path("false")
    )
    with pytest.raises(RuntimeError, match="violation_count = 1"):
        collect_reports({"dense"}, arguments)
    assert report_path.read_text() == text
