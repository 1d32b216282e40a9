package dev.ridethrough.postgres.session;

import static dev.ridethrough.postgres.transport.Messages.readString;

import dev.ridethrough.postgres.session.SessionState.PreparedStatement;
import dev.ridethrough.postgres.statement.Statement;
import dev.ridethrough.postgres.statement.StatementParser;
import dev.ridethrough.postgres.statement.Token;
import dev.ridethrough.postgres.transport.MessageWriter;
import dev.ridethrough.postgres.transport.RowFormat;
import dev.ridethrough.postgres.type.Field;
import dev.ridethrough.postgres.type.Parameter;
import dev.ridethrough.postgres.type.PostgresType;
import dev.ridethrough.postgres.type.SqlState;
import io.netty.buffer.ByteBuf;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Handles Parse, Bind, Describe, Execute and Close. A query is planned for each Bind. */
record ExtendedProtocol(StatementRunner runner, SessionState state, MessageWriter writer) {
  private static final int UNSPECIFIED_OID = 0;
  private static final int MAX_PARAMETER_COUNT = 0xffff;

  void handleParse(ByteBuf body) {
    String name = readString(body);
    String sql = readString(body);
    List<Integer> typeOids = new ArrayList<>();
    for (int remainingCount = body.readUnsignedShort(); remainingCount > 0; remainingCount--) {
      typeOids.add(body.readInt());
    }
    if (ArrayTypeLookup.matchesSql(sql)) {
      sql = ArrayTypeLookup.REPLACEMENT_SQL;
      typeOids = new ArrayList<>(List.of(Parameter.OID_ARRAY_OID));
    }
    Statement statement = parseStatement(sql);
    state.checkStatementAllowed(statement);
    int parameterCount = listParameterNumbers(statement).stream().reduce(0, Math::max);
    while (typeOids.size() < Math.min(parameterCount, MAX_PARAMETER_COUNT)) {
      typeOids.add(UNSPECIFIED_OID);
    }
    state.addStatement(name, new PreparedStatement(sql, typeOids, null));
    writer.writeMessage('1');
  }

  void handleBind(ByteBuf body) {
    String portalName = readString(body);
    String statementName = readString(body);
    List<Boolean> binaryFlags = readBinaryFlags(body);
    PreparedStatement prepared = state.getStatement(statementName);
    int parameterCount = body.readUnsignedShort();
    if (parameterCount != prepared.parameterTypeOids().size()) {
      throw SqlState.PROTOCOL_VIOLATION.createError(
          "bind message supplies %d parameters, but the statement requires %d",
          parameterCount, prepared.parameterTypeOids().size());
    }
    checkFlagCount(binaryFlags, parameterCount);
    List<Parameter> parameters = new ArrayList<>();
    for (int index = 0; index < parameterCount; index++) {
      boolean isBinary = RowFormat.isBinaryColumn(binaryFlags, index);
      int length = body.readInt();
      if (isBinary && length >= 0 && prepared.parameterTypeOids().get(index) == UNSPECIFIED_OID) {
        prepared = inferParameterTypes(statementName);
      }
      parameters.add(
          Parameter.readParameter(
              prepared.parameterTypeOids().get(index),
              isBinary,
              length < 0 ? null : body.readSlice(length)));
    }
    List<Boolean> resultFlags = readBinaryFlags(body);
    Portal portal = runner.openPortal(portalName, parseStatement(prepared.sql()), parameters);
    if (portal.fields != null) {
      if (portal.statement instanceof Statement.Select) {
        state.checkColumns(statementName, portal.fields);
      }
      checkFlagCount(resultFlags, portal.fields.size());
      portal.binaryFlags = resultFlags;
    }
    writer.writeMessage('2');
  }

  void handleDescribe(ByteBuf body) {
    boolean isPortal = body.readByte() == 'P';
    String name = readString(body);
    if (isPortal) {
      Portal portal = state.getPortal(name);
      writeDescription(portal.fields, portal::isBinaryColumn);
      return;
    }
    PreparedStatement prepared = inferParameterTypes(name);
    List<Integer> typeOids = prepared.parameterTypeOids();
    Statement statement = parseStatement(prepared.sql());
    List<Field> fields = runner.describeStatement(statement, createPlaceholders(typeOids));
    if (fields != null && statement instanceof Statement.Select) {
      state.checkColumns(name, fields);
    }
    writer.writeMessage(
        't', output -> typeOids.forEach(output.writeShort(typeOids.size())::writeInt));
    writeDescription(fields, _ -> false);
  }

  void handleExecute(ByteBuf body) {
    Portal portal = state.getPortal(readString(body));
    int maxRowCount = body.readInt();
    runner.executePortal(portal, maxRowCount > 0 ? maxRowCount : Long.MAX_VALUE);
  }

  void handleClose(ByteBuf body) {
    if (body.readByte() == 'P') {
      state.closePortals(readString(body));
    } else {
      state.removeStatements(readString(body));
    }
    writer.writeMessage('3');
  }

  /** Gives each parameter without a type the one that its context implies, or else text. */
  private PreparedStatement inferParameterTypes(String statementName) {
    PreparedStatement prepared = state.getStatement(statementName);
    Statement statement = parseStatement(prepared.sql());
    List<Integer> typeOids = new ArrayList<>(prepared.parameterTypeOids());
    if (typeOids.contains(UNSPECIFIED_OID)) {
      List<Token> tokens = listQueryTokens(statement);
      List<Integer> inferredOids =
          tokens.isEmpty()
              ? Collections.nCopies(typeOids.size(), PostgresType.TEXT.getOid())
              : runner
                  .engine()
                  .inferParameterTypes(runner.createRequest(tokens, createPlaceholders(typeOids)));
      for (int index = 0; index < typeOids.size(); index++) {
        if (typeOids.get(index) == UNSPECIFIED_OID) {
          typeOids.set(index, inferredOids.get(index));
        }
      }
    }
    PreparedStatement typed = new PreparedStatement(prepared.sql(), typeOids, prepared.fields());
    state.replaceStatement(statementName, typed);
    return typed;
  }

  private void writeDescription(@Nullable List<Field> fields, IntPredicate isBinaryColumn) {
    if (fields == null) {
      writer.writeMessage('n');
    } else {
      writer.writeRowDescription(fields, isBinaryColumn);
    }
  }

  private static List<Parameter> createPlaceholders(List<Integer> typeOids) {
    return typeOids.stream().map(oid -> Parameter.readParameter(oid, false, null)).toList();
  }

  private static Statement parseStatement(String sql) {
    List<Statement> statements = StatementParser.parseStatements(sql);
    if (statements.size() > 1) {
      throw SqlState.SYNTAX_ERROR.createError(
          "cannot insert multiple commands into a prepared statement");
    }
    return statements.getFirst();
  }

  private static List<Token> listQueryTokens(Statement statement) {
    return switch (statement) {
      case Statement.Select select -> select.tokens();
      case Statement.Declare declare -> listQueryTokens(declare.query());
      case Statement.Copy copy -> listQueryTokens(copy.query());
      default -> List.of();
    };
  }

  private static List<Integer> listParameterNumbers(Statement statement) {
    return listQueryTokens(statement).stream()
        .filter(token -> token.kind() == Token.Kind.PARAMETER)
        .map(token -> Integer.valueOf(token.text()))
        .distinct()
        .toList();
  }

  private static List<Boolean> readBinaryFlags(ByteBuf body) {
    return IntStream.range(0, body.readUnsignedShort())
        .mapToObj(_ -> body.readShort() == 1)
        .toList();
  }

  private static void checkFlagCount(List<Boolean> binaryFlags, int valueCount) {
    if (binaryFlags.size() > 1 && binaryFlags.size() != valueCount) {
      throw SqlState.PROTOCOL_VIOLATION.createError(
          "bind message has %d formats for %d values", binaryFlags.size(), valueCount);
    }
  }
}
