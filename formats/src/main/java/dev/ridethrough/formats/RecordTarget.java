package dev.ridethrough.formats;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** The current row of a batch, as the readers of one writer schema see it. */
final class RecordTarget {

  private final BatchBuilder builder;
  private final ColumnNames names;

  /** The columns that the schema has. The others count as absent, as a missing JSON key does. */
  private final BitSet schemaColumns = new BitSet();

  private final List<String> undeclaredPaths = new ArrayList<>();

  /** The declared map entries of the current record, by their normalized paths. */
  private final Map<String, String> mapEntryPaths = new HashMap<>();

  /** Those of the union branches that the current record has. */
  private final List<Runnable> branchKeyChecks = new ArrayList<>();

  /** Why no record of the schema can be read. */
  private @Nullable String schemaError;

  RecordTarget(BatchBuilder builder) {
    this.builder = builder;
    names = new ColumnNames(builder.getSource());
  }

  static String joinPath(String parentPath, String name) {
    return parentPath.isEmpty() ? name : parentPath + "." + name;
  }

  /** Returns whether {@code path} is a column, or contains one. */
  boolean isDeclared(String path) {
    return isParent(path) || names.findColumn(path) != ColumnNames.UNDECLARED;
  }

  boolean isParent(String path) {
    return path.isEmpty() || names.isParentPath(path);
  }

  /** Returns the column of a scalar field of the schema, or null if the job ignores the field. */
  @Nullable Cell bindColumn(String path) {
    int column = names.findColumn(path);
    if (column == ColumnNames.UNDECLARED) {
      undeclaredPaths.add(path);
      return null;
    }
    schemaColumns.set(column);
    return new Cell(builder, column);
  }

  /**
   * Returns the names of one record's fields, without those that differ only in letter case from a
   * field that has the column's own spelling.
   */
  List<String> selectFieldNames(String parentPath, List<String> fieldNames) {
    List<String> selectedNames = new ArrayList<>();
    for (List<String> spellings :
        fieldNames.stream().collect(Collectors.groupingBy(ColumnNames::normalizeName)).values()) {
      String path = joinPath(parentPath, spellings.getFirst());
      if (spellings.size() == 1 || !isDeclared(path)) {
        selectedNames.addAll(spellings);
        continue;
      }
      List<String> exactNames =
          spellings.stream().filter(name -> names.hasSpelling(joinPath(parentPath, name))).toList();
      if (exactNames.size() != 1) {
        refuseSchema(
            "the message's schema has several fields for %s: %s; remove or rename all but one"
                .formatted(path, String.join(", ", spellings)));
      }
      selectedNames.addAll(exactNames);
    }
    return selectedNames;
  }

  /** Rejects a record with two map keys that differ only in letter case, as in JSON. */
  void checkMapKey(String entryPath) throws InvalidRecordException {
    String earlierPath = mapEntryPaths.put(ColumnNames.normalizeName(entryPath), entryPath);
    if (earlierPath != null && !earlierPath.equals(entryPath)) {
      throw new InvalidRecordException(
          "the record has both %s and %s; remove or rename one"
              .formatted(Utf8.quoteText(earlierPath), Utf8.quoteText(entryPath)));
    }
  }

  void refuseSchema(String cause) {
    schemaError = cause;
  }

  /**
   * Returns the declared paths that an item of the array or map at {@code path} can have. A key may
   * contain dots. The caller compiles the item's type for each, which binds its columns.
   */
  List<String> listItemPaths(String path, boolean isMap, boolean isItemCompound) {
    int depth = ColumnNames.splitPath(path).size();
    List<String> itemPaths = new ArrayList<>();
    for (String itemPath : names.listNestedPaths(path)) {
      List<String> segments = ColumnNames.splitPath(itemPath);
      boolean isChild = segments.size() == depth + 1;
      if (isMap
          ? isChild || isItemCompound == isParent(itemPath)
          : isChild && segments.getLast().matches("\\d+")) {
        itemPaths.add(itemPath);
      }
    }
    if (itemPaths.isEmpty()) {
      undeclaredPaths.add(path);
    }
    return itemPaths;
  }

  /**
   * Compiles one branch of the union at {@code path}. In a record with that branch, the columns
   * below the union that the branch lacks are absent.
   */
  FieldReader compileBranch(String path, Supplier<FieldReader> compiler) {
    BitSet earlierColumns = (BitSet) schemaColumns.clone();
    int earlierPathCount = undeclaredPaths.size();
    schemaColumns.clear();
    FieldReader reader = compiler.get();
    BitSet absentColumns = new BitSet();
    names.listNestedColumns(path).forEach(absentColumns::set);
    absentColumns.andNot(schemaColumns);
    schemaColumns.or(earlierColumns);
    List<String> branchPaths =
        List.copyOf(undeclaredPaths.subList(earlierPathCount, undeclaredPaths.size()));
    Runnable keyCheck = compileKeyCheck(new RecordKeys(absentColumns, branchPaths, Map.of()));
    return input -> {
      reader.readValue(input);
      branchKeyChecks.add(keyCheck);
    };
  }

  /** Counts every column below {@code path} as one that the schema has. */
  void bindNestedColumns(String path) {
    names.listNestedColumns(path).forEach(schemaColumns::set);
  }

  /** Returns a reader for a column that names a field of a compound type. */
  FieldReader refuseCompound(String path, String typeName) {
    bindColumn(path);
    return FieldReader.createRefusal(
        "%s is of type %s, not a value; name a value in it by its path, such as %1$s.NAME"
            .formatted(path, typeName));
  }

  /** Returns a reader of whole records. The caller finishes each row. */
  FieldReader createRecordReader(FieldReader fields) {
    BitSet absentColumns = new BitSet();
    absentColumns.set(0, builder.getColumnCount());
    absentColumns.andNot(schemaColumns);
    Runnable keyCheck =
        compileKeyCheck(new RecordKeys(absentColumns, List.copyOf(undeclaredPaths), Map.of()));
    int[] columns = schemaColumns.stream().toArray();
    return input -> {
      mapEntryPaths.clear();
      branchKeyChecks.clear();
      fields.readValue(input);
      if (schemaError != null) {
        throw new InvalidRecordException(schemaError);
      }
      for (int column : columns) {
        if (!builder.hasValue(column)) {
          builder.getVector(column).appendNull();
        }
      }
      keyCheck.run();
      branchKeyChecks.forEach(Runnable::run);
    };
  }

  /** Returns an action that rejects the current row if {@code keys} are ambiguous. */
  private Runnable compileKeyCheck(RecordKeys keys) {
    if (keys.absentColumns().isEmpty()) {
      return () -> {};
    }
    IdentityHashMap<EpochRules, @Nullable String> errorsByEpoch = new IdentityHashMap<>();
    builder
        .getSchema()
        .epochs()
        .forEach(rules -> errorsByEpoch.put(rules, keys.findError(builder.getSource(), rules)));
    return () -> builder.checkKeys(errorsByEpoch::get);
  }

  /** Removes the values of the columns at and below {@code path}. */
  Runnable createEraser(String path) {
    List<Cell> cells =
        IntStream.concat(IntStream.of(names.findColumn(path)), names.listNestedColumns(path))
            .filter(column -> column != ColumnNames.UNDECLARED)
            .mapToObj(column -> new Cell(builder, column))
            .toList();
    return () -> cells.forEach(Cell::clearValue);
  }
}
