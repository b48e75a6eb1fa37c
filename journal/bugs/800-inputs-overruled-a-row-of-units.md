# 800: `units = "inputs"` overruled a row of units

**How it showed.** Under `,km/h,l/100km`, 36 km/h ran as 36 m/s. Under `,°C,N/mm`, a case that 0.5.0 converted ran at 20 K. A plain `time` over `ticks` was in seconds. Found by a tester (a model) of [stated inputs](../stated-inputs.md).

**Cause.** One unknown spelling made the whole row mere text, and any text may now stand around a header. A column that was named whole, as `v (kmh)`, lost its unit too.

**Fix.** A blanket statement does not cover a column with unread text under its heading, or right above it in a row with a unit and no number. A unit of time proves a row of units above the header too.

That first held only for the nearest row, so a row of groups or keys between the units and the header hid them again, as did a unit `1`. Now every row above the header counts.

**Cost.** Plain columns over a row of keys need a line each. To take every such row for units would refuse those files with no way out.

**Test.** Under `tests/scenario/read`, by this bug's number.
