# The example's register energy was 0 Wh for 15-minute meters

**Found by** a model that followed a utility's workflow. `LAST_VALUE - FIRST_VALUE` in a tumbling window omits the energy between two windows, which is all of it with one reading in each.

**Fix.** The query takes each meter's first register value of each 15 minutes, and a `HOP` over two of those subtracts them. The windows now add up, and `meter_count` shows how many meters had both readings.

**Test.** `UtilityExampleIT.reportsRegisterEnergyOfMeterWithOneReadingInEachQuarterHour` replaces an assertion that repeated the old formula.
