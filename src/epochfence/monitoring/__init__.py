"""Logs, metrics, the web dashboard and the terminal view. All of them only read the job."""
