-- PostgreSQL's catalog tables. A query names them without the prefix.
-- ridethrough_scan(scan_id) has a row for each column of each table; see Catalog.

CREATE TABLE ridethrough_types AS
  SELECT oid::BIGINT AS oid, name, size::SMALLINT AS size, array_oid::BIGINT AS array_oid, sql_name
  FROM (VALUES @types@) AS t(oid, name, size, array_oid, sql_name);

CREATE MACRO ridethrough_pg_database(scan_id) AS TABLE
  SELECT 1::BIGINT AS oid, 'ridethrough' AS datname, 10::BIGINT AS datdba, 6 AS encoding, 'C' AS datcollate,
    'C' AS datctype, false AS datistemplate, true AS datallowconn, -1 AS datconnlimit,
    0::BIGINT AS dattablespace, NULL::VARCHAR[] AS datacl;

CREATE MACRO ridethrough_pg_namespace(scan_id) AS TABLE
  SELECT *, 10::BIGINT AS nspowner, NULL::VARCHAR[] AS nspacl FROM (
    SELECT schema_oid AS oid, schema_name AS nspname FROM ridethrough_scan(scan_id)
    UNION VALUES (11, 'pg_catalog'), (12, 'information_schema'));

CREATE MACRO ridethrough_pg_class(scan_id) AS TABLE
  SELECT table_oid AS oid, table_name AS relname, schema_oid AS relnamespace, 'r' AS relkind,
    count(*)::SMALLINT AS relnatts, 10::BIGINT AS relowner, 0::BIGINT AS reltype, 0::BIGINT AS reloftype,
    0::BIGINT AS relam, 0::BIGINT AS reltablespace, 0::BIGINT AS reltoastrelid, 0 AS relpages,
    -1::DOUBLE AS reltuples, 0::SMALLINT AS relchecks, false AS relhasindex, false AS relhasrules,
    false AS relhastriggers, false AS relhassubclass, false AS relrowsecurity, false AS relforcerowsecurity,
    false AS relispartition, false AS relisshared, true AS relispopulated, 'p' AS relpersistence,
    'd' AS relreplident, NULL::VARCHAR[] AS relacl, NULL::VARCHAR[] AS reloptions, NULL::VARCHAR AS relpartbound
  FROM ridethrough_scan(scan_id) GROUP BY table_oid, table_name, schema_oid;

CREATE MACRO ridethrough_pg_attribute(scan_id) AS TABLE
  SELECT table_oid AS attrelid, column_name AS attname, type_oid AS atttypid, size AS attlen,
    ordinal::SMALLINT AS attnum, coalesce((numeric_precision << 16) + numeric_scale + 4, -1) AS atttypmod,
    0 AS attndims, -1 AS attstattarget, 'p' AS attstorage, '' AS attcompression, false AS attnotnull,
    false AS atthasdef, '' AS attidentity, '' AS attgenerated, false AS attisdropped, true AS attislocal,
    0 AS attinhcount, 0::BIGINT AS attcollation, NULL::VARCHAR[] AS attacl, NULL::VARCHAR[] AS attoptions
  FROM ridethrough_scan(scan_id) JOIN ridethrough_types ON oid = type_oid;

CREATE MACRO ridethrough_pg_type(scan_id) AS TABLE
  SELECT oid, name AS typname, 11::BIGINT AS typnamespace, 10::BIGINT AS typowner, size AS typlen, 'b' AS typtype,
    ',' AS typdelim, 0::BIGINT AS typrelid, 0::BIGINT AS typelem, array_oid AS typarray, name || 'in' AS typinput,
    false AS typnotnull, 0::BIGINT AS typbasetype, -1 AS typtypmod, 0::BIGINT AS typcollation,
    NULL::VARCHAR AS typdefault
  FROM ridethrough_types;

CREATE MACRO ridethrough_pg_tables(scan_id) AS TABLE
  SELECT DISTINCT schema_name AS schemaname, table_name AS tablename, 'ridethrough' AS tableowner
  FROM ridethrough_scan(scan_id);

CREATE MACRO ridethrough_information_schema_schemata(scan_id) AS TABLE
  SELECT 'ridethrough' AS catalog_name, nspname AS schema_name, 'ridethrough' AS schema_owner
  FROM ridethrough_pg_namespace(scan_id);

CREATE MACRO ridethrough_information_schema_tables(scan_id) AS TABLE
  SELECT DISTINCT 'ridethrough' AS table_catalog, schema_name AS table_schema, table_name,
    'BASE TABLE' AS table_type, 'NO' AS is_insertable_into
  FROM ridethrough_scan(scan_id);

CREATE MACRO ridethrough_information_schema_columns(scan_id) AS TABLE
  SELECT 'ridethrough' AS table_catalog, schema_name AS table_schema, table_name, column_name,
    ordinal AS ordinal_position, NULL::VARCHAR AS column_default, 'YES' AS is_nullable, sql_name AS data_type,
    NULL::INTEGER AS character_maximum_length, numeric_precision, numeric_scale, name AS udt_name
  FROM ridethrough_scan(scan_id) JOIN ridethrough_types ON oid = type_oid
  ORDER BY schema_name, table_name, ordinal;

CREATE MACRO ridethrough_pg_settings(scan_id) AS TABLE
  SELECT * FROM (VALUES ('max_index_keys', '32'), ('server_version_num', '140000')) AS t(name, setting);

-- The catalogs of what a result never has.
CREATE MACRO ridethrough_pg_am(scan_id) AS TABLE
  SELECT NULL::BIGINT AS oid, NULL::VARCHAR AS amname, NULL::VARCHAR AS amtype LIMIT 0;
CREATE MACRO ridethrough_pg_attrdef(scan_id) AS TABLE
  SELECT NULL::BIGINT AS oid, NULL::BIGINT AS adrelid, NULL::INTEGER AS adnum, NULL::VARCHAR AS adbin LIMIT 0;
CREATE MACRO ridethrough_pg_collation(scan_id) AS TABLE
  SELECT NULL::BIGINT AS oid, NULL::VARCHAR AS collname, NULL::BIGINT AS collnamespace LIMIT 0;
CREATE MACRO ridethrough_pg_constraint(scan_id) AS TABLE
  SELECT NULL::BIGINT AS oid, NULL::VARCHAR AS conname, NULL::BIGINT AS connamespace, NULL::VARCHAR AS contype,
    NULL::BIGINT AS conrelid, NULL::BIGINT AS conindid, NULL::BIGINT AS confrelid, NULL::BIGINT[] AS conkey,
    NULL::BIGINT[] AS confkey, NULL::VARCHAR AS confupdtype, NULL::VARCHAR AS confdeltype,
    NULL::BOOLEAN AS condeferrable, NULL::BOOLEAN AS condeferred LIMIT 0;
CREATE MACRO ridethrough_pg_description(scan_id) AS TABLE
  SELECT NULL::BIGINT AS objoid, NULL::BIGINT AS classoid, NULL::INTEGER AS objsubid, NULL::VARCHAR AS description
    LIMIT 0;
CREATE MACRO ridethrough_pg_enum(scan_id) AS TABLE
  SELECT NULL::BIGINT AS oid, NULL::BIGINT AS enumtypid, NULL::INTEGER AS enumsortorder, NULL::VARCHAR AS enumlabel
    LIMIT 0;
CREATE MACRO ridethrough_pg_extension(scan_id) AS TABLE
  SELECT NULL::BIGINT AS oid, NULL::VARCHAR AS extname, NULL::VARCHAR AS extversion, NULL::BIGINT AS extnamespace
    LIMIT 0;
CREATE MACRO ridethrough_pg_index(scan_id) AS TABLE
  SELECT NULL::BIGINT AS indexrelid, NULL::BIGINT AS indrelid, NULL::INTEGER AS indnatts,
    NULL::INTEGER AS indnkeyatts, NULL::BOOLEAN AS indisunique, NULL::BOOLEAN AS indisprimary,
    NULL::BOOLEAN AS indisclustered, NULL::BOOLEAN AS indisvalid, NULL::BIGINT[] AS indkey,
    NULL::BIGINT[] AS indoption, NULL::VARCHAR AS indexprs, NULL::VARCHAR AS indpred LIMIT 0;
CREATE MACRO ridethrough_pg_inherits(scan_id) AS TABLE
  SELECT NULL::BIGINT AS inhrelid, NULL::BIGINT AS inhparent, NULL::INTEGER AS inhseqno,
    NULL::BOOLEAN AS inhdetachpending LIMIT 0;
CREATE MACRO ridethrough_pg_policy(scan_id) AS TABLE
  SELECT NULL::BIGINT AS oid, NULL::VARCHAR AS polname, NULL::BIGINT AS polrelid, NULL::VARCHAR AS polcmd,
    NULL::BOOLEAN AS polpermissive, NULL::BIGINT[] AS polroles, NULL::VARCHAR AS polqual,
    NULL::VARCHAR AS polwithcheck LIMIT 0;
CREATE MACRO ridethrough_pg_proc(scan_id) AS TABLE
  SELECT NULL::BIGINT AS oid, NULL::VARCHAR AS proname, NULL::BIGINT AS pronamespace, NULL::VARCHAR AS prokind,
    NULL::BIGINT AS prorettype LIMIT 0;
CREATE MACRO ridethrough_pg_publication(scan_id) AS TABLE
  SELECT NULL::BIGINT AS oid, NULL::VARCHAR AS pubname, NULL::BOOLEAN AS puballtables LIMIT 0;
CREATE MACRO ridethrough_pg_publication_rel(scan_id) AS TABLE
  SELECT NULL::BIGINT AS oid, NULL::BIGINT AS prpubid, NULL::BIGINT AS prrelid LIMIT 0;
CREATE MACRO ridethrough_pg_roles(scan_id) AS TABLE
  SELECT NULL::BIGINT AS oid, NULL::VARCHAR AS rolname LIMIT 0;
CREATE MACRO ridethrough_pg_statistic_ext(scan_id) AS TABLE
  SELECT NULL::BIGINT AS oid, NULL::BIGINT AS stxrelid, NULL::VARCHAR AS stxname, NULL::BIGINT AS stxnamespace,
    NULL::INTEGER AS stxstattarget, NULL::VARCHAR[] AS stxkind LIMIT 0;
CREATE MACRO ridethrough_pg_views(scan_id) AS TABLE
  SELECT NULL::VARCHAR AS schemaname, NULL::VARCHAR AS viewname, NULL::VARCHAR AS viewowner,
    NULL::VARCHAR AS definition LIMIT 0;
