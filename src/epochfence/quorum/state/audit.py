"""The digests of one audited attempt."""

from epochfence.protocol.service_messages import AuditReport


class AuditRound:
    def __init__(self) -> None:
        self.reports: dict[int, AuditReport] = {}
        self.owners: dict[int, int] = {}
        """By audited batch, the group that contributes it."""
        self.requests: dict[int, set[int]] = {}
        """By group, the batches that it was asked to probe."""
        self.results: dict[int, bool] = {}
        """By owner, whether another group has confirmed its digest. False is undecided."""

    def add_report(self, group: int, report: AuditReport) -> None:
        self.reports[group], self.owners[report.batch_index] = report, group

    def clear_reports(self) -> None:
        self.reports, self.owners, self.requests, self.results = {}, {}, {}, {}
