"""`choiceledger form`: the consent form that residents see."""

from pathlib import Path

import click

from choiceledger.cli.options import FILE, client_options, open_connection, print_result


@click.group("form")
def form_command() -> None:
    """Show or publish the choices and contacts on the residents' page, as the administrator."""


@form_command.command("show")
@client_options
def show_form(config_path: Path | None, operator_name: str | None, as_json: bool) -> None:
    """Print the current form as TOML."""
    import msgspec
    import tomli_w

    from choiceledger.api.consent_form import CONSENT_FORM_PATH, VersionedForm

    with open_connection(config_path, "administrator", operator_name) as connection:
        current = connection.request_document("GET", CONSENT_FORM_PATH, VersionedForm)
    fields = msgspec.structs.asdict(current.form)  # Unlike to_builtins, this keeps the defaults.
    form = msgspec.to_builtins({name: value for name, value in fields.items() if value is not None})
    text = f"# Version {current.version}\n{tomli_w.dumps(form)}"
    print_result({"version": current.version, "form": form}, text, as_json)


@form_command.command("publish")
@click.argument("form_path", metavar="FILE", type=FILE)
@client_options
def publish_form(
    form_path: Path, config_path: Path | None, operator_name: str | None, as_json: bool
) -> None:
    """Replace the form with FILE. No resident's rule changes."""
    from choiceledger.api.consent_form import CONSENT_FORM_PATH, VersionedForm, read_form

    form = read_form(form_path)
    with open_connection(config_path, "administrator", operator_name) as connection:
        current = connection.request_document("GET", CONSENT_FORM_PATH, VersionedForm)
        request = VersionedForm(current.version, form)
        result = connection.request_document("POST", CONSENT_FORM_PATH, VersionedForm, request)
    print_result({"version": result.version}, f"Published version {result.version}.", as_json)
