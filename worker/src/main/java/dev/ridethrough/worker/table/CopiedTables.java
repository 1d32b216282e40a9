package dev.ridethrough.worker.table;

import dev.ridethrough.core.expression.TableReader;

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
      };

  /** Returns an event time before which no further change applies. */
  long getCompleteUntilMillis();

  /** Returns a reader for the times before that, which one thread of any kind may use. */
  TableReader openReader();
}
