from launcher.commands import workspace

__all__ = ["workspace"]
