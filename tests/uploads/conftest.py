from launcher.commands import workspace
from uploads.stores import checkpoint_url, s3_server

__all__ = ["checkpoint_url", "s3_server", "workspace"]
