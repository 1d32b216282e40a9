/**
 * Messages with a registered schema. docs/kafka.md has the types and the settings.
 *
 * <ul>
 *   <li>Of several fields that differ only in letter case, the one with the column's spelling is
 *       read. Without one, the message is invalid.
 *   <li>Types from {@code google/protobuf} and {@code google/type} need no reference. A column in
 *       any other undefined type, or in a group, makes the message invalid.
 *   <li>A schema in use is compared with the registry's once a second. It stays valid while the
 *       registry is unavailable or lacks the ID.
 * </ul>
 */
package dev.ridethrough.runtime.registry;
