"""The client configuration file, client.toml."""

import os
import tomllib
from dataclasses import dataclass
from pathlib import Path
from typing import Annotated

import msgspec

from choiceledger.client.errors import ConfigError

CONFIG_VARIABLE = "CHOICELEDGER_CONFIG"


class _ConfigFile(msgspec.Struct, forbid_unknown_fields=True):
    researcher: str | None = None
    auditor: str | None = None
    administrator: str | None = None
    consortium: str | None = None
    resident_secret: Annotated[str, msgspec.Meta(pattern="^([0-9a-fA-F]{2})+$")] | None = None


@dataclass(frozen=True)
class ClientConfig:
    """A parsed configuration file.

    Attributes:
        directories: by role, a directory that contains credentials/. That of "consortium" needs
            only the public files, authority.pem and consortium.json.
        resident_secret: the secret from which simulated residents' keys derive.
    """

    path: Path
    directories: dict[str, Path]
    resident_secret: bytes | None

    @property
    def view_path(self) -> Path:
        """Where the client stores the operators and the checkpoint that it has learned."""
        return self.path.with_suffix(".state.json")

    def get_directory(self, role: str | None) -> Path:
        """Return the directory of role, or for None any that identifies the consortium."""
        directory = self.directories.get(role or next(iter(self.directories), ""))
        if directory is None:
            raise ConfigError(f'{self.path} has no line {role or "consortium"} = "DIRECTORY"')
        return directory


def load_config(path: str | os.PathLike[str] | None = None) -> ClientConfig:
    """Read path, which defaults to the value of CHOICELEDGER_CONFIG."""
    path = path or os.environ.get(CONFIG_VARIABLE)
    if not path:
        raise ConfigError(f"no client configuration: pass --config FILE or set {CONFIG_VARIABLE}")
    config_path = Path(path).expanduser().absolute()
    try:
        content = msgspec.convert(tomllib.loads(config_path.read_text("utf-8-sig")), _ConfigFile)
    except OSError as error:
        raise ConfigError(f"cannot read {config_path}: {error.strerror}") from error
    except (ValueError, msgspec.ValidationError) as error:
        raise ConfigError(f"{config_path} is malformed: {error}") from error
    values = msgspec.structs.asdict(content)
    secret = values.pop("resident_secret")
    directories = {
        role: config_path.parent / Path(directory).expanduser()
        for role, directory in values.items()
        if directory is not None
    }
    return ClientConfig(config_path, directories, bytes.fromhex(secret) if secret else None)
