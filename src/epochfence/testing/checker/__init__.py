"""Checks recorded histories against promises P1 to P8, sharing no logic with the service."""

from epochfence.testing.checker.check import check_history
from epochfence.testing.checker.report import CheckReport, Violation, format_report

__all__ = ["CheckReport", "Violation", "check_history", "format_report"]
