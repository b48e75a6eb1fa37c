"""Variables that are set for other tools do not change where a vault is, or whose keys it uses."""

import subprocess

import pytest
from support.bucket import serving
from support.supplier import host_config

from convoy.host.owner.config import S3
from convoy.host.snapshots.open_vault import open_store


def put(tmp_path, s3):
    open_store(host_config(tmp_path, vault="s3://bucket/p", vault_proxy="", s3=s3)).put("key", b"state")


@pytest.mark.parametrize(
    "name",
    ["AWS_ENDPOINT", "AWS_ENDPOINT_URL", "AWS_ENDPOINT_URL_S3", "AWS_PROXY_URL", "HTTP_PROXY", "all_proxy"],
)
def test_no_variable_redirects_it(tmp_path, monkeypatch, name):
    with serving() as named, serving() as other:
        for exempt in "NO_PROXY", "no_proxy":
            monkeypatch.delenv(exempt, raising=False)
        monkeypatch.setenv(name, other.endpoint)
        put(tmp_path, S3(named.endpoint, access_key_id="own", secret_access_key="secret"))
        assert (named.objects, other.headers) == ({"p/voltcell/key": b"state"}, [])
        assert subprocess.check_output(["printenv", name], text=True).strip() == other.endpoint


def test_a_session_token_goes_only_with_the_keys_that_it_belongs_to(tmp_path, monkeypatch):
    for name in "AWS_ACCESS_KEY_ID", "AWS_SECRET_ACCESS_KEY", "AWS_SESSION_TOKEN":
        monkeypatch.setenv(name, "theirs")
    with serving() as bucket:
        put(tmp_path, S3(bucket.endpoint, access_key_id="own", secret_access_key="secret"))
        put(tmp_path, S3(bucket.endpoint))
    sent = [("=own/" in each["Authorization"], each["x-amz-security-token"]) for each in bucket.headers]
    assert sent == [(True, None), (False, "theirs")]


def test_half_a_key_in_the_file_is_not_made_up_from_the_environment(tmp_path):
    with pytest.raises(ValueError, match="both"):
        host_config(tmp_path, vault="s3://bucket", s3=S3(access_key_id="own"))
