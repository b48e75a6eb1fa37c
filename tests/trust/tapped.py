"""`python tapped.py FILE ARGUMENTS...` is `convoy ARGUMENTS...`, with all its links' plain text in FILE."""

import sys

from convoy.cli.main import main
from convoy.wire.link import parcels

if __name__ == "__main__":
    tap = open(sys.argv.pop(1), "ab", buffering=0)  # noqa: SIM115
    parcel_decoder, encode_into = parcels.parcel_decoder, parcels.encode_into

    def tapped_decoder(message_type):
        def decode(parcel):
            tap.write(parcel)
            return parcel_decoder(message_type)(parcel)

        return decode

    def tapped_encode(message, buffer, offset):
        start = len(buffer)
        encode_into(message, buffer, offset)
        tap.write(buffer[start:])

    parcels.parcel_decoder, parcels.encode_into = tapped_decoder, tapped_encode
    main()
