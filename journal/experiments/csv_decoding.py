# Runs at commit 572dd92, where it is bench/csv_decoding.py.
"""How often each way of decoding gets a small sheet's text back. Needs `pip install charset-normalizer`."""

import random

import charset_normalizer
from bs4.dammit import UnicodeDammit

HEADINGS = ["T [°C]", "Kühler", "a [m/s²]", "t [µs]", "speed", "Straße", "pente é"]
SAVED_AS = ["utf-8", "utf-8-sig", "utf-16", "cp1252"]
DECODERS = {
    "UTF-8 only": lambda data: data.decode("utf-8-sig", errors="replace"),
    "charset-normalizer, any encoding": lambda data: str(charset_normalizer.from_bytes(data).best()),
    "charset-normalizer, three encodings": lambda data: str(
        charset_normalizer.from_bytes(data, cp_isolation=["utf_8", "utf_16", "cp1252"], threshold=1.0).best()
    ),
    "UnicodeDammit, in order": lambda data: (
        UnicodeDammit(data, user_encodings=["utf-8", "cp1252"]).unicode_markup
    ),
}


def sheet(rng: random.Random, encoding: str) -> str:
    headings = ["time", *rng.sample(HEADINGS, rng.randint(1, 3))]
    minus = "-" if encoding == "cp1252" else rng.choice("-\u2212")
    rows = [
        [f"{rng.uniform(-50, 50):.1f}".replace("-", minus) for _ in headings]
        for _ in range(rng.randint(1, 9))
    ]
    return "\r\n".join(map(";".join, [headings, *rows]))


def main() -> None:
    rng = random.Random(1)
    sheets = [(sheet(rng, encoding), encoding) for encoding in SAVED_AS * 250]
    for name, decode in DECODERS.items():
        right = sum(decode(text.encode(encoding)).removeprefix("\ufeff") == text for text, encoding in sheets)
        print(f"{name}: {right} of {len(sheets)}")


if __name__ == "__main__":
    main()
