"""Configurations as earlier releases stored them."""

from rookfl.core.records import migrations


def downgrade_config(config, format_version):
    """The inverse of `upgrade_config`."""
    defaults = migrations._create_defaults(config, config.format_version)
    return migrations._convert_config(config, format_version, [defaults])
