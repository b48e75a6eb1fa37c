"""`convoy tune`: pilots that find a faster coupling for a family of runs, and measure its error."""
