"""Invalid arguments and settings raise ConfigurationError with their name and value."""

import numpy as np
import pytest

from epochfence import ConfigurationError, Replica


@pytest.fixture
def create_replica(create_job, tmp_path):
    quorum = str(create_job().addresses[0])  # Reserved, and nothing listens on it.

    def create(state=None, apply_update=print, **keywords) -> Replica:
        keywords = {"quorum": quorum, "group": 0, "data_dir": tmp_path, **keywords}
        return Replica({} if state is None else state, apply_update, **keywords)

    return create


@pytest.mark.parametrize(
    ("keywords", "message"),
    [
        ({"quorum": None}, "set EPOCHFENCE_QUORUM"),
        ({"quorum": "localhost"}, "quorum='localhost'"),
        ({"quorum": "localhost:65536"}, "quorum='localhost:65536'"),
        ({"group": None}, "set EPOCHFENCE_GROUP"),
        ({"group": -1}, "group=-1"),
        ({"batch_position": "3:7"}, "batch_position='3:7'"),
        ({"group": 1.5}, "group=1.5"),
        ({"group": 2**64}, f"group={2**64}"),
        ({"rank": 1}, "rank=1 and group_size=1"),
        ({"group_size": 0}, "group_size=0"),
        ({"port_range": "9-8"}, "port_range='9-8'"),
        ({"port_range": "1-65536"}, "port_range='1-65536'"),
        ({"heal_rate_limit": 0}, "heal_rate_limit=0"),
        ({"stall_timeout": float("nan")}, "stall_timeout=nan"),
        ({"stall_timeot": 1}, "unknown setting 'stall_timeot'"),
        ({"token_file": "missing-token-file"}, "missing-token-file"),
        ({"advertise_host": "0.0.0.0"}, "0.0.0.0"),
        ({"apply_update": None}, "apply_update is a NoneType"),
        ({"on_saved": 1}, "on_saved is a int"),
        ({"state": [np.zeros(1)]}, "state is a list"),
        ({"state": {1: np.zeros(1)}}, "state key 1"),
        ({"state": {"weights": [0.0]}}, "'weights' is a list"),
        ({"state": {"weights": np.zeros(1, object)}}, "'weights' has dtype object"),
        ({"state": {"weights": np.ma.zeros(2)}}, "'weights' is a MaskedArray"),
        ({"state": {"weights": np.broadcast_to(0.0, 2)}}, "'weights' is read-only"),
    ],
    ids=lambda value: value if isinstance(value, str) else "",
)
def test_invalid_argument_is_named(create_replica, keywords, message):
    with pytest.raises(ConfigurationError, match=message), create_replica(**keywords):
        pass


def test_invalid_environment_variable_is_named(create_replica, monkeypatch):
    monkeypatch.setenv("EPOCHFENCE_HEAL_RATE_LIMIT", "10MB")
    with pytest.raises(ConfigurationError, match="EPOCHFENCE_HEAL_RATE_LIMIT='10MB'"):
        create_replica()


def test_keyword_overrides_the_environment_and_an_empty_variable_is_unset(
    create_replica, monkeypatch
):
    monkeypatch.setenv("EPOCHFENCE_GROUP", "5")
    monkeypatch.setenv("EPOCHFENCE_RANK", "")
    assert create_replica(group=0).settings.group == 0
    settings = create_replica(group=None).settings
    assert (settings.group, settings.rank) == (5, 0)


def test_token_is_not_in_the_representation_of_the_settings(create_replica):
    assert "the-token-of-this-test" not in repr(
        create_replica(token="the-token-of-this-test").settings
    )
