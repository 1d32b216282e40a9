package dev.ridethrough.worker.table;

import dev.ridethrough.core.expression.TableReader;
import dev.ridethrough.core.plan.Lookup;

/** The copied tables, as a join after an aggregation reads them. */
public interface CopiedTables {
  /** Those of a job without tables. */
  CopiedTables NONE =
      new CopiedTables() {
        @Override
        public long getCompleteUntilMillis() {
          return Long.MAX_VALUE;
        }

        @Override
        public TableReader openReader() {
          return TableReader.EMPTY;
        }

        @Override
        public long getMaxTextBytes(Lookup lookup) {
          return 0;
        }
      };

  /** Returns an event time before which no further change applies. */
  long getCompleteUntilMillis();

  /** Returns a reader for the times before that, which one thread of any kind may use. */
  TableReader openReader();

  /** Returns a limit on the UTF-8 length of the values of a VARCHAR lookup. */
  long getMaxTextBytes(Lookup lookup);
}
