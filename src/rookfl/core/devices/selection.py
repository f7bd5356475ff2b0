"""Pace steering and cohort selection by keyed hashes of the device ID."""

import hashlib
import re
from collections import Counter
from collections.abc import Collection, Iterable, Mapping
from typing import Annotated

from msgspec import Meta, Struct

from rookfl.core.devices.locales import normalize_locale

PSEUDONYM_SIZE = 16
DEVICE_TAG_SIZE = 8
# A cohort stores each member's stratum as one byte.
MAX_STRATUM_COUNT = 256
LINK_CLASS_COUNT = 4
OTHER_LOCALE = "*"
# A stratum's name has the values of these, then those of the job's `stratum_attributes`.
BUILT_IN_ATTRIBUTES = ("locale", "link_class")

AttributeName = Annotated[str, Meta(pattern=r"\A[a-z][a-z0-9_]{0,31}\Z")]
AttributeValue = Annotated[str, Meta(pattern=r"\A[^\x00-\x1f\x7f-\x9f]{0,128}\Z")]
# Every shard head in etcd lists the strata by name, so a value is shortened there.
_MAX_STRATUM_VALUE_LENGTH = 24
_STRATUM_CHARACTERS = "A-Za-z0-9 _.,+()-"
STRATUM_VALUE_PATTERN = rf"\A[^\x00-\x1f\x7f-\x9f]{{0,{_MAX_STRATUM_VALUE_LENGTH}}}\Z"
_OTHER_CHARACTER = re.compile(f"[^{_STRATUM_CHARACTERS}]")
# The ranges omit the controls of line breaks and text direction, which would garble a table.
_UNSAFE_CHARACTER = re.compile(f"[^\xa1-\u061b\u061d-\u1fff\u2070-\ud7ff{_STRATUM_CHARACTERS}]")
_DIGEST_SEPARATOR = "~"
_VALUE_DIGEST_SIZE = 4

_MEMBER_SIZE = PSEUDONYM_SIZE + 1


class Candidate(Struct, frozen=True, array_like=True, gc=False):
    """What an aggregator tells the leader about a device that waits for a selection."""

    stratum: str
    can_prefetch: bool = False
    app_version: str = ""
    # Set if the device trains another job, and so is a candidate only for an evaluation.
    routed_job_id: str = ""
    # The `Slots.tag` of the slot that the device uses, or 0 if slots are not used up.
    slot_tag: int = 0
    # Whether the device is in an earlier sum of the model of `Job.retrained_version`.
    is_summed: bool = False


class Cohort(Struct, frozen=True, omit_defaults=True):
    """The invited devices: each member is a pseudonym, then an index into `strata`."""

    strata: list[str]
    members: bytes
    # Bit `i` of this little-endian integer is set if member `i` can prefetch.
    prefetch_flags: bytes = b""
    # The result of `encode_dimensions`, in the cohort of an evaluation.
    dimensions: bytes = b""
    # The result of `encode_fleet_groups`, in such a cohort from format 5 on.
    underrepresented_groups: bytes = b""

    @property
    def size(self) -> int:
        return len(self.members) // _MEMBER_SIZE

    def decode_prefetch_flags(self) -> list[bool]:
        """Return for each member whether it can prefetch."""
        bits = format(int.from_bytes(self.prefetch_flags, "little"), f"0{self.size}b")
        return [bit == "1" for bit in reversed(bits)]

    def decode_members(self) -> dict[bytes, str]:
        """Return each member's stratum by pseudonym."""
        return {
            self.members[end - PSEUDONYM_SIZE : end]: self.strata[self.members[end]]
            for end in range(PSEUDONYM_SIZE, len(self.members), _MEMBER_SIZE)
        }


def format_stratum(
    locale: str,
    link_class: int,
    attribute_values: Iterable[str | None] = (),
) -> str:
    """`attribute_values` follow the job's `stratum_attributes`, with None if undeclared."""
    values = (format_stratum_value(value or "") for value in attribute_values)
    return "/".join((normalize_locale(locale), str(link_class), *values))


def format_stratum_value(value: str) -> str:
    """Return a short name for the prefix of `value`. If it loses characters, a digest follows."""
    prefix = value[:_MAX_STRATUM_VALUE_LENGTH]
    content = _UNSAFE_CHARACTER.sub("_", prefix).encode()
    name = content[:_MAX_STRATUM_VALUE_LENGTH].decode(errors="ignore")
    if name == prefix:
        return name
    digest = hashlib.blake2b(prefix.encode(errors="surrogatepass"), digest_size=_VALUE_DIGEST_SIZE)
    return name + _DIGEST_SEPARATOR + digest.hexdigest()


def format_ascii_value(value: str) -> str:
    """Return the name of `value` before format 5, which distinct values can share."""
    return _OTHER_CHARACTER.sub("_", value[:_MAX_STRATUM_VALUE_LENGTH])


def convert_to_ascii_name(name: str) -> str:
    """`name` is from `format_stratum_value`."""
    return format_ascii_value(name.partition(_DIGEST_SEPARATOR)[0])


def split_stratum(stratum: str) -> list[str]:
    return stratum.split("/")


def get_locale(stratum: str) -> str:
    return split_stratum(stratum)[0]


def get_link_class(stratum: str) -> int:
    return int(split_stratum(stratum)[1])


def compute_pseudonym(
    job_key: bytes, round_id: int, device_id: str, has_tag: bool = False
) -> bytes:
    """Return the device's name and rank in one round. Rounds cannot be linked without the key.

    With `has_tag` they can, for a participation limit: the last bytes are equal in every round.
    """
    pseudonym = hash_device(job_key, b"pseudonym", round_id, device_id)
    if not has_tag:
        return pseudonym
    tag = hash_device(job_key, b"tag", 0, device_id)[:DEVICE_TAG_SIZE]
    return pseudonym[:-DEVICE_TAG_SIZE] + tag


def get_adjacent_slots(
    job_key: bytes, device_id: str, period_seconds: float, now: float
) -> tuple[float, float]:
    """Return the device's last slot time at or before `now`, and its next one after `now`.

    A device has one slot in every period, at an offset that is drawn anew for each period. It is
    a candidate only if a slot falls within the selection, however often it checks in.
    """

    def get_slot(period_index: int) -> float:
        digest = hash_device(job_key, b"slot", period_index, device_id)
        return (period_index + int.from_bytes(digest[:4]) / 2**32) * period_seconds

    period_index = int(now // period_seconds)
    slot = get_slot(period_index)
    if slot <= now:
        return slot, get_slot(period_index + 1)
    return get_slot(period_index - 1), slot


def select_cohort(
    candidates: Mapping[bytes, str], cohort_size: int, prefetchers: Collection[bytes] = ()
) -> Cohort:
    """Invite the `cohort_size` lowest pseudonyms. Rare locales share one stratum per link class.

    `prefetchers` are the candidates that can prefetch, which does not affect their chance.
    """
    members = {pseudonym: candidates[pseudonym] for pseudonym in sorted(candidates)[:cohort_size]}
    counts = Counter(members.values())
    common = dict(counts.most_common(MAX_STRATUM_COUNT - LINK_CLASS_COUNT))
    merged = {
        name: name if name in common else format_stratum(OTHER_LOCALE, get_link_class(name))
        for name in counts
    }
    indices = {name: index for index, name in enumerate(sorted(set(merged.values())))}
    encoded = (pseudonym + bytes([indices[merged[name]]]) for pseudonym, name in members.items())
    bits = "".join("01"[pseudonym in prefetchers] for pseudonym in reversed(members))
    flags = int("0" + bits, 2).to_bytes((len(members) + 7) // 8, "little").rstrip(b"\0")
    return Cohort(list(indices), b"".join(encoded), flags)


def hash_device(job_key: bytes, purpose: bytes, number: int, device_id: str) -> bytes:
    content = f"{number}:{device_id}".encode(errors="surrogatepass")
    return hashlib.blake2b(
        content, key=job_key, person=purpose, digest_size=PSEUDONYM_SIZE
    ).digest()
