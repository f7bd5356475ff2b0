"""The versions of the stored format (journal/stored-formats.md).

The arithmetic of a released format never changes, because its versions must still verify. A change
of it needs a new format, and moves the earlier variant to `legacy`.
"""

# Of manifests and job records, and of the rules by which a round is computed.
FORMAT_VERSION = 7
# A rolling upgrade can start from this format. A job of an earlier one is upgraded when it is read.
MIN_LIVE_FORMAT_VERSION = 6
