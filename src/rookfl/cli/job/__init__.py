"""`rookfl job`: create, control and inspect training jobs."""

import typer

from rookfl.cli.job import control, export, history, retention, status, versions

app = typer.Typer(help="Create, control and inspect training jobs.", no_args_is_help=True)
app.command("create")(control.create_job)
app.command("list")(status.list_jobs)
app.command("status")(status.print_status)
app.command("rounds")(history.list_rounds)
app.command("versions")(history.list_versions)
app.command("wait")(status.wait_for_version)
app.command("pause")(control.pause_job)
app.command("resume")(control.resume_job)
app.command("stop")(control.stop_job)
app.command("update")(control.update_config)
app.command("rollback")(control.roll_back_job)
app.command("prune")(retention.prune_job)
app.command("pin")(retention.pin_version)
app.command("unpin")(retention.unpin_version)
app.command("archive")(retention.archive_manifests)
app.command("delete")(retention.delete_job)
app.command("fetch")(versions.fetch_version)
app.command("strata")(versions.print_strata)
app.command("export")(export.export_metrics)
app.command("metrics")(versions.print_metrics)
