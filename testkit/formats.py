"""Configurations as earlier releases stored them."""

from rookfl.core.records import migrations


def downgrade_config(config, format_version):
    """The inverse of `upgrade_config`. Raises `ValueError` for a setting that the format lacks."""
    defaults = migrations._create_defaults(config, config.format_version)
    downgraded = migrations._convert_config(config, format_version, [defaults])
    migrations.check_config_format(downgraded)
    return downgraded
