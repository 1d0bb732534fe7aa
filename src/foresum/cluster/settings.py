"""The configuration file: a `Config` as TOML."""

from pathlib import Path
from urllib.parse import quote

import msgspec

from foresum.model.config import Config
from foresum.model.errors import Error
from foresum.system import drafted
from foresum.wire.tls import AUTHORITY, is_private_url

FORMER_NAMES: dict[str, dict[str, str | None]] = {
    "": {"groups": "cells"},
    "cells": {"least_groups": "least_cells", "idle_silence": None},
    "rollups": {
        "least_layout_rows": "least_sharded_rows",
        "least_block_rows": None,
        "cell_rows": None,
    },
}
"""By section of `[tuning]`, what the files of earlier releases may say, and its name now if any."""


def load(path: Path) -> Config:
    """Relative paths are taken from the file's own folder."""
    try:
        fields = msgspec.toml.decode(path.read_bytes())
        _upgrade(fields.get("tuning"))
        config = msgspec.convert(fields, Config)
    except (OSError, msgspec.DecodeError) as error:
        raise Error(f"cannot use {path}: {error}") from error
    if config.certificates is not None:
        folder = (path.parent / config.certificates).absolute()
        config = msgspec.structs.replace(config, certificates=str(folder))
    if config.oidc and config.oidc.ca:
        oidc = msgspec.structs.replace(
            config.oidc, ca=str((path.parent / config.oidc.ca).absolute())
        )
        config = msgspec.structs.replace(config, oidc=oidc)
    return checked(config)


def _upgrade(tuning: object) -> None:
    """A former name beside its new one is left, and so refused."""
    for name, changes in FORMER_NAMES.items():
        section = tuning.get(name) if name and isinstance(tuning, dict) else tuning
        if not isinstance(section, dict):
            continue
        for old, new in changes.items():
            if old in section and new not in section:
                value = section.pop(old)
                section |= {new: value} if new else {}


def save(config: Config, path: Path) -> None:
    fields = {k: v for k, v in msgspec.to_builtins(config).items() if v not in (None, {}, ())}
    with drafted(path, durable=True) as draft:
        draft.write_bytes(msgspec.toml.encode(fields))


def checked(config: Config) -> Config:
    names = [member.name for member in config.coordinators]
    if len(names) not in (1, 3, 5):
        raise Error(f"a cluster has 1, 3 or 5 coordinators, not {len(names)}")
    if len(set(names)) < len(names):
        raise Error("each coordinator needs a name of its own")
    if config.planners < 1:
        raise Error("each coordinator needs at least one planner")
    if config.gateways is not None and config.gateways < 0:
        raise Error(f"a coordinator cannot have {config.gateways} gateways")
    if config.oidc and config.certificates is None:
        raise Error("[oidc] needs certificates, as a cluster without them takes no tokens")
    if config.oidc and not is_private_url(config.oidc.issuer):
        raise Error(f"the issuer {config.oidc.issuer} must be an https:// URL")
    return config


def postgres_url_of(config: Config) -> str:
    """With certificates it also needs a password, which is a token."""
    hosts = ",".join(f"{m.host}:{m.port}" for m in config.coordinators)
    if config.certificates is None:
        return f"postgresql://local@{hosts}/foresum"
    authority = quote(str(Path(config.certificates, AUTHORITY)))
    return f"postgresql://{hosts}/foresum?sslmode=verify-full&sslrootcert={authority}"


def url_of(config: Config) -> str:
    scheme = "http" if config.certificates is None else "https"
    return f"{scheme}://" + ",".join(f"{m.host}:{m.port}" for m in config.coordinators)
