"""Units that a title writes out in German, French, Spanish or Italian, or names only by their system.

What is found here is only a mention: it can get a sheet refused, and never converts a value.
"""

import re

_WORDS = {
    "s": "sekunden|secondes|segundos|secondi",
    "ms": "millisekunden?|millisecondes?|milisegundos?|millisecond[io]",
    "us": "mikrosekunden?|microsecondes?|microsegundos?|microsecond[io]",
    "min": "minuten|minutes|minutos|minuti",
    "h": "stunden|(?:heures|horas|ore)(?! d[ei] (?:pointe|punta|nuit|jour))",
    "mm": "millimetern?|millimètres?|milímetros?|millimetri",
    "cm": "zentimetern?|centimètres?|centímetros?|centimetri",
    "m": "metern?|mètres?|metros|metri",
    "km": "kilometern?|kilomètres?|kilómetros?|chilometri|km(?=/std| pro | p[aeo]r )",
    "mi": "meilen?|milles|millas|miglia",
    "ft": "fuß|pieds|pies|piedi",
    "inch": "zoll|pouces|pulgadas|pollici",
    "km/h": "stundenkilometern?|chilometri orari",
    "kt": "knoten|n(?:œ|oe)uds|nudos|nodi",
    "rev": "umdrehungen|tours|tr|revoluciones|giri",
    "deg": "grad|winkelgrad|degrés?|grados?|gradi",
    "rad": "bogenmaß|radiant|radians|radianes|radianti",
    "%": "prozent(?:werten?)?|pour ?cent(?:age)?|porcentaje|por ciento|percentuale",
    "‰": "promille",
    "g": "gramm|grammes|gramos|grammi",
    "kg": "kilogramm(?:es)?|kilogramos|chilogrammi",
    "tonnes": "tonnen|toneladas|tonnellate",
    "Nm": "newtonmetern?|newtons?[- ]mètres?",
    "kN": "kilonewtons?",
    "PS": "pferdestärken|chevaux|caballos|cavalli",
    "kW": "kilovatios|chilowatt",
    "kWh": "kilowattstunden|kilowatt-?heures",
    "Wh": "wattstunden|watt-?heures",
    "Ah": "amperestunden|ampères?[- ]heures?",
    "mA": "milliampere|milliampères|miliamperios",
    "mbar": "millibars?|milibares|hektopascal",
    "kPa": "kilopascals?",
}
_PER = {"s": "sekunde|sek|second[eo]?|segundo", "min": "min|minut[eo]", "h": "stunde|std|heure|hour|h?ora"}
_ANY = "|".join(f"(?P<u{number}>{words})" for number, words in enumerate(_WORDS.values()))
_ANY_PER = "|".join(f"(?P<{unit}>{words})" for unit, words in _PER.items())
_WRITTEN_OUT = re.compile(
    rf"(?i)(?:\b[ie]n |\b(?:einheit|unité|unidad|unità|units?) ?[:=] ?|(?P<bracket>\())(?:{_ANY})(?!\w)"
    rf"(?:(?: ?/ ?|-| (?=heure)| (?:pro|je|p[aeo]r|al|in der) | (?:à l|all)['\u2019])(?:{_ANY_PER})\b)?"
    r"(?(bracket)(?=\)))"
)
_IMPERIAL = re.compile(
    r"(?i)\b(?:imperial|english|(?-i:US)|U\.S\.|customary) units\b"
    r"|\bunits? ?[:=,] ?(?:imperial|english|(?-i:US))\b"
)
_IMPERIAL_UNITS = "[mph] [ft] [lb] [lbf] [lbft] [hp] [psi] [°F] [gpm]"


def with_symbols(text: str) -> str:
    """So that "en kilomètres par heure" says "in km/h"."""
    return _IMPERIAL.sub(_IMPERIAL_UNITS, _WRITTEN_OUT.sub(_reworded, text))


def _reworded(found: re.Match[str]) -> str:
    symbols = [unit for number, unit in enumerate(_WORDS) if found[f"u{number}"]]
    symbols += [unit for unit in _PER if found[unit]]
    return f"{found['bracket'] or ''}in {'/'.join(symbols)}"
