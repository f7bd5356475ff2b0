"""Damages the pages of an etcd database file."""

PAGE_SIZE = 4096


def zero_block(path, offset):
    with path.open("r+b") as file:
        file.seek(offset)
        file.write(bytes(PAGE_SIZE))
