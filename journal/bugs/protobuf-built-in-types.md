# Fields of built-in Protobuf types were NULL

Found by the independent tester of the Kafka connectors.

## How it showed

`SUM("outage.seconds")` of a `Duration` was NULL in an exact result.

## Cause

A registry lists no reference to built-in files, so their types were placeholders without fields. Group fields were skipped just as silently.

## Fix

`BuiltInProtobufFiles` supplies the descriptors. A column at or below a remaining placeholder or a group rejects the message.

## Test

`ProtobufMessageTest.readsABuiltInTypeAndRejectsAnUnreadableOne`.

## Rejected options and cost

It adds the dependency `proto-google-common-protos`.
