# The chart's `flags` could not change a flag of its manifest

Status: fixed.

**Found by** a model tester.

**How it showed.** With `--audit-log-path` there, the cache exited, since a flag cannot be given twice.

**Cause.** The chart appended the operator's flags to the manifest's.

**Fix.** A flag of the operator's replaces the manifest's of that name.

**Test.** `TestTheChartRunsACacheThatRenewsItsCertificateAndFillsTheDashboard`.
