"""Entry point for `python -m rookfl`."""

from rookfl.cli.main import run_cli

if __name__ == "__main__":
    run_cli()
