"""Makes a LightningDataModule an entry of the Replica's `state=`."""

from typing import Any

from lightning.pytorch import LightningDataModule
from lightning.pytorch.utilities.model_helpers import is_overridden

from epochfence.errors import ConfigurationError
from epochfence.lightning.refusals import refuse_feature
from epochfence.torch.auxiliary.json_values import format_value

MAX_INITIAL_STATE_BYTES = 48 << 10
"""It shares 64 KiB with the schedulers and the callbacks."""


class DataModuleState:
    def __init__(self, datamodule: LightningDataModule) -> None:
        self._datamodule = datamodule
        try:
            byte_count = len(format_value(self.state_dict()))
            problem = f"it has {byte_count} bytes" if byte_count > MAX_INITIAL_STATE_BYTES else ""
        except ConfigurationError as error:
            problem = str(error)
        refuse_feature(
            problem,
            f"the result of {type(datamodule).__name__}.state_dict ({problem})",
            f"return only what training changes, in at most {MAX_INITIAL_STATE_BYTES} bytes of "
            "JSON, and derive the rest in setup()",
        )

    def state_dict(self) -> dict[str, Any]:
        return self._datamodule.state_dict() or {}

    def load_state_dict(self, state: dict[str, Any]) -> None:
        """The Replica loads in every step, but a DataModule may rebuild its data in each load."""
        if format_value(state) != format_value(self.state_dict()):
            self._datamodule.load_state_dict(state)


def collect_datamodule_state(trainer: Any) -> dict[str, DataModuleState]:
    has_state = is_overridden("load_state_dict", trainer.datamodule)
    return {"datamodule": DataModuleState(trainer.datamodule)} if has_state else {}
