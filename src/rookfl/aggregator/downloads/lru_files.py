"""A cache of files whose limit is in bytes."""

from collections import OrderedDict
from collections.abc import Callable, Hashable
from typing import Generic, TypeVar

Key = TypeVar("Key", bound=Hashable)
File = TypeVar("File")

# Whatever their size: a staged release and the one before it are downloaded alternately.
_MIN_FILE_COUNT = 2


class LruFiles(Generic[Key, File]):
    def __init__(self, get_size: Callable[[File], int]) -> None:
        self._get_size = get_size
        # The least recently used is first.
        self._files = OrderedDict[Key, File]()

    def __contains__(self, key: Key) -> bool:
        return key in self._files

    def get_file(self, key: Key) -> File:
        self._files.move_to_end(key)
        return self._files[key]

    def add_file(self, key: Key, file: File, max_size: int) -> None:
        """Evict the least recently used files until all have at most `max_size` bytes."""
        self._files[key] = file
        size = sum(map(self._get_size, self._files.values()))
        while size > max_size and len(self._files) > _MIN_FILE_COUNT:
            size -= self._get_size(self._files.popitem(last=False)[1])

    def retain_files(self, is_retained: Callable[[Key], bool]) -> None:
        self._files = OrderedDict(item for item in self._files.items() if is_retained(item[0]))
