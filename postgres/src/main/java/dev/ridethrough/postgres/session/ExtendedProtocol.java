package dev.ridethrough.postgres.session;

import static dev.ridethrough.postgres.transport.Messages.readString;

import dev.ridethrough.postgres.engine.EngineQuery;
import dev.ridethrough.postgres.session.SessionState.PreparedStatement;
import dev.ridethrough.postgres.statement.Statement;
import dev.ridethrough.postgres.statement.StatementParser;
import dev.ridethrough.postgres.statement.Token;
import dev.ridethrough.postgres.transport.MessageWriter;
import dev.ridethrough.postgres.type.Field;
import dev.ridethrough.postgres.type.ParameterLiterals;
import dev.ridethrough.postgres.type.PostgresType;
import dev.ridethrough.postgres.type.SqlState;
import io.netty.buffer.ByteBuf;
import java.util.ArrayList;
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
    Statement statement = parseStatement(sql);
    state.checkStatementAllowed(statement);
    int parameterCount = listParameterNumbers(statement).stream().reduce(0, Math::max);
    while (typeOids.size() < Math.min(parameterCount, MAX_PARAMETER_COUNT)) {
      typeOids.add(UNSPECIFIED_OID);
    }
    state.addStatement(name, new PreparedStatement(sql, typeOids));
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
    List<String> parameters = new ArrayList<>();
    for (int index = 0; index < parameterCount; index++) {
      boolean isBinary =
          !binaryFlags.isEmpty() && binaryFlags.get(binaryFlags.size() == 1 ? 0 : index);
      int length = body.readInt();
      if (isBinary && length >= 0 && prepared.parameterTypeOids().get(index) == UNSPECIFIED_OID) {
        prepared = inferParameterTypes(statementName);
      }
      parameters.add(
          ParameterLiterals.formatLiteral(
              prepared.parameterTypeOids().get(index),
              isBinary,
              length < 0 ? null : body.readSlice(length)));
    }
    List<Boolean> resultFlags = readBinaryFlags(body);
    Portal portal = runner.openPortal(portalName, parseStatement(prepared.sql()), parameters);
    if (portal.fields != null) {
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
    List<Field> fields =
        runner.describeStatement(
            parseStatement(prepared.sql()),
            typeOids.stream().map(ExtendedProtocol::formatPlaceholder).toList());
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
    List<Integer> untypedNumbers =
        listParameterNumbers(statement).stream()
            .filter(
                number ->
                    number >= 1
                        && number <= typeOids.size()
                        && typeOids.get(number - 1) == UNSPECIFIED_OID)
            .toList();
    if (!untypedNumbers.isEmpty()) {
      List<String> parameters =
          IntStream.range(0, typeOids.size())
              .mapToObj(
                  index ->
                      untypedNumbers.contains(index + 1)
                          ? "$" + (untypedNumbers.indexOf(index + 1) + 1)
                          : formatPlaceholder(typeOids.get(index)))
              .toList();
      try (EngineQuery query = runner.planQuery(listQueryTokens(statement), parameters)) {
        List<PostgresType> types = query.inferParameterTypes();
        for (int index = 0; index < types.size(); index++) {
          typeOids.set(untypedNumbers.get(index) - 1, types.get(index).getOid());
        }
      }
    }
    typeOids.replaceAll(oid -> oid == UNSPECIFIED_OID ? PostgresType.TEXT.getOid() : oid);
    PreparedStatement typed = new PreparedStatement(prepared.sql(), typeOids);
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

  private static String formatPlaceholder(int typeOid) {
    return ParameterLiterals.formatLiteral(typeOid, false, null);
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
