"""The result of a check."""

from collections import Counter, defaultdict
from dataclasses import dataclass, field

from audit.history import Event

EXAMPLE_COUNT, EXAMPLE_LENGTH = 3, 900


@dataclass
class Report:
    observation_counts: Counter[str] = field(default_factory=Counter)
    violations: dict[str, list[str]] = field(default_factory=lambda: defaultdict(list))
    figures: dict[str, float] = field(default_factory=dict)

    def check_condition(self, check: str, condition: object, evidence: object) -> bool:
        """Count one observation for `check`, and a violation if `condition` is false."""
        self.observation_counts[check] += 1
        if not condition:
            text = str(vars(evidence) if isinstance(evidence, Event) else evidence)
            self.violations[check].append(text[:EXAMPLE_LENGTH])
        return bool(condition)

    def update_maximum(self, figure: str, value: float) -> None:
        self.figures[figure] = max(value, self.figures.get(figure, value))

    def add_count(self, figure: str, count: int = 1) -> None:
        self.figures[figure] = self.figures.get(figure, 0) + count

    def format_text(self) -> str:
        lines = [f"{name:40} {value:12.8g}" for name, value in sorted(self.figures.items())]
        lines.append(f"\n{'check':40} observations violations")
        for check, count in sorted(self.observation_counts.items()):
            examples = self.violations.get(check, [])
            lines.append(f"{check:40} {count:12} {len(examples):10}")
            lines += [f"    {example}" for example in examples[:EXAMPLE_COUNT]]
        lines.append(f"FAILED: {', '.join(self.violations)}" if self.violations else "PASSED")
        return "\n".join(lines)
