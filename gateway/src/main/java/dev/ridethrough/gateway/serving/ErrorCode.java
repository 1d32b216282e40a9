package dev.ridethrough.gateway.serving;

/** Why a gateway refuses a request. Each protocol maps it to a status of its own. */
public enum ErrorCode {
  INVALID_ARGUMENT,
  /** The job file cannot be planned, or is too large. */
  INVALID_JOB_DEFINITION,
  /** The token is missing or unknown. */
  UNAUTHENTICATED,
  /** The token lacks the operation's right. */
  PERMISSION_DENIED,
  JOB_NOT_FOUND,
  QUERY_NOT_FOUND,
  BROKER_NOT_FOUND,
  TOKEN_NOT_FOUND,
  /** The job's name is taken. */
  JOB_EXISTS,
  /** The current state forbids the operation, for example because another update came first. */
  CONFLICT,
  /** The gateway has no memory or connection for the request. */
  RESOURCE_EXHAUSTED,
  /** The gateway cannot answer now. Another gateway, or a later attempt, may succeed. */
  UNAVAILABLE
}
