"""broker.toml, and a broker that cannot start."""

import pytest
from support.fleets import convoy

from convoy.broker.cluster.config import load
from convoy.errors import Refused
from convoy.wire.trust.authority import Authority
from convoy.wire.trust.identity import Identity

CONFIG = """
name = "b1"
listen = "127.0.0.1:0"
data = "data"
credentials = "credentials"

[brokers.b1]
address = "b1.example:443"
machine = "m1"
"""


def written(tmp_path, text):
    (tmp_path / "broker.toml").write_text(text)
    return tmp_path / "broker.toml"


def test_paths_are_relative_to_the_file(tmp_path):
    config = load(written(tmp_path, CONFIG))
    assert (config.data, config.replicas, config.witness) == (tmp_path / "data", 3, None)


@pytest.mark.parametrize(
    ("text", "message"),
    [
        (CONFIG.replace("listen", "lisen"), 'did you mean "listen"'),
        (CONFIG.replace("127.0.0.1:0", "443"), "listen: .* is not an address"),
        (CONFIG.replace(":443", ""), "brokers.b1: .* is not an address"),
        (CONFIG.replace('"m1"', '"rack 1"'), "not a valid name"),
        ("replicas = 2" + CONFIG, "replicas: must be 1, 3 or 5"),
        (CONFIG.partition("[")[0] + "[brokers]", "brokers: is empty"),
        (CONFIG + '[brokers.b2]\naddress = "b1.example:443"\nmachine = "m2"', "same address as b1"),
    ],
    ids=range(7),
)
def test_a_mistake_is_refused_with_its_place(tmp_path, text, message):
    with pytest.raises(Refused, match=f"broker.toml: .*{message}"):
        load(written(tmp_path, text))


def test_a_broker_does_not_start_with_anothers_credentials(tmp_path):
    Authority.create(tmp_path / "authority").issue(
        Identity("broker", "convoy", "b2"), tmp_path / "credentials"
    )
    assert "not of broker b1" in convoy("broker", "--config", written(tmp_path, CONFIG), expect=2).stderr
    assert not (tmp_path / "data").exists()
