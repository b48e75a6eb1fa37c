from mmap import mmap

def changes(new: bytes, old: bytes, /) -> bytes:
    """Ten bytes for each whole word that differs, in two parts of one size of up to 512 KiB."""

def patch(file: mmap, at: int, changes: bytes, /) -> None:
    """Makes them in the part that begins at that byte. Raises ValueError."""
