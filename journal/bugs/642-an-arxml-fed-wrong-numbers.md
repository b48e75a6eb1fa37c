# 642. An ARXML fed wrong numbers

**How it showed.** Raw CAN frames with an embedded ARXML fed another bus's frame for a gatewayed speed, 655.35 m/s for a range of `SNA` codes, and 36 km/h as 36 m/s.
A tester (a model) of the clients found nine such forms on a fleet, with AUTOSAR 4.2 files of its own. 0.4.0 gave the same numbers.

**Cause.** asammdf keeps only an ARXML's first cluster. canmatrix drops what it does not model: ranges of codes, second scales, update bits, a PDU's place in its frame,
a unit without a display name. No test had an ARXML.

**Fix.** No ARXML is used. A signal that is then missing is refused with the database's name, and what to do. So is one whose DBC is damaged or not embedded.

**Not taken.** Checking each used signal against the XML. Nine forms turned up in minutes, and containers, secured PDUs and multiplexing had not been tried. That would be a second AUTOSAR reader, with no vendor's file to test it on.

**Cost.** Logs with a simple ARXML, which were read rightly, must have their signals exported first. No release's docs had offered that.

**Test.** `test_an_arxml_decodes_no_frames` in `tests/scenario/read/tables/test_mdf_conversions.py`.
