-- Postgres's catalog, as far as clients read it. Every view rests on `_columns`, which has the
-- columns of the tables that the caller may read, and on `_types`. They are given with each query.
-- `catalog.py` adds empty views for what there is none of, such as constraints and indexes.
-- `model/information.py` makes the tables of information_schema.

CREATE TYPE name AS VARCHAR;
CREATE TYPE regclass AS VARCHAR;
CREATE TYPE regtype AS VARCHAR;
CREATE TYPE regproc AS VARCHAR;
CREATE TYPE regnamespace AS VARCHAR;

CREATE VIEW pg_namespace AS
SELECT *, 10 AS nspowner, NULL::TEXT[] AS nspacl
FROM _schemas;

CREATE VIEW pg_class AS
SELECT relid AS oid, relname, any_value(relnamespace) AS relnamespace, any_value(_schema) AS _schema, 0 AS reltype, 0 AS reloftype, 10 AS relowner,
    0 AS relam, 0 AS reltablespace, 0 AS relpages, reltuples, 0 AS reltoastrelid,
    false AS relhasindex, false AS relisshared, if(any_value(_schema) = 'pg_temp', 't', 'p') AS relpersistence,
    if(any_value(_view) = '', 'r', 'v') AS relkind, any_value(_view) AS _view,
    count(*)::SMALLINT AS relnatts, 0::SMALLINT AS relchecks, false AS relhasrules,
    false AS relhastriggers, false AS relhassubclass, false AS relrowsecurity,
    false AS relforcerowsecurity, true AS relispopulated, 'd' AS relreplident,
    false AS relispartition, NULL::TEXT[] AS relacl, NULL::TEXT[] AS reloptions,
    NULL::TEXT AS relpartbound, any_value(size) AS _size
FROM _columns GROUP BY relid, relname, reltuples;

CREATE VIEW pg_attribute AS
SELECT relid AS attrelid, attname, atttypid, atttypmod, attnum, typlen AS attlen, 0 AS attndims,
    -1 AS attstattarget, 'p' AS attstorage, '' AS attcompression, false AS attnotnull,
    false AS atthasdef, '' AS attidentity, '' AS attgenerated, false AS attisdropped,
    true AS attislocal, 0 AS attinhcount, 0 AS attcollation, NULL::TEXT[] AS attacl,
    NULL::TEXT[] AS attoptions, NULL::TEXT[] AS attfdwoptions
FROM _columns JOIN _types ON oid = atttypid;

CREATE VIEW pg_type AS
SELECT * EXCLUDE (spelling), 11 AS typnamespace, 10 AS typowner, 'b' AS typtype, ',' AS typdelim,
    CASE WHEN typelem > 0 THEN 'A' ELSE 'U' END AS typcategory, true AS typisdefined, 0 AS typrelid,
    CASE WHEN typelem > 0 THEN 'array_in' ELSE typname || 'in' END AS typinput, false AS typnotnull,
    CASE WHEN typelem > 0 THEN 'array_' WHEN regexp_matches(typname, '^(json|date|time|interval|numeric|uuid)')
        THEN typname || '_' ELSE typname END || 'recv' AS typreceive,
    replace(typreceive, 'recv', 'send') AS typsend,
    0 AS typbasetype, -1 AS typtypmod, 0 AS typndims, 0 AS typcollation, NULL::TEXT AS typdefault
FROM _types;

CREATE VIEW pg_tables AS
SELECT _schema AS schemaname, relname AS tablename, 'foresum' AS tableowner,
    NULL::TEXT AS tablespace, false AS hasindexes, false AS hasrules, false AS hastriggers,
    false AS rowsecurity
FROM pg_class WHERE relkind = 'r';

CREATE VIEW pg_views AS
SELECT _schema AS schemaname, relname AS viewname, 'foresum' AS viewowner, _view AS definition
FROM pg_class WHERE relkind = 'v';

CREATE VIEW pg_database AS
SELECT 1 AS oid, 'foresum' AS datname, 10 AS datdba, 6 AS encoding, 'c' AS datlocprovider,
    'C' AS datcollate, 'C' AS datctype, NULL::TEXT AS daticulocale, false AS datistemplate,
    true AS datallowconn, NULL::TEXT[] AS datacl;

CREATE VIEW pg_roles AS SELECT 10 AS oid, 'foresum' AS rolname, false AS rolsuper;
CREATE VIEW pg_settings AS FROM _settings;
CREATE VIEW pg_stat_activity AS SELECT
    1::BIGINT AS datid, 'foresum' AS datname, pid, NULL::INT AS leader_pid, 10::BIGINT AS usesysid,
    user_name AS usename, label AS application_name, NULL::TEXT AS client_addr,
    NULL::TEXT AS client_hostname, NULL::INT AS client_port, submitted AS backend_start,
    submitted AS xact_start, submitted AS query_start, submitted AS state_change,
    CASE WHEN queued THEN 'Queue' END AS wait_event_type, CASE WHEN queued THEN 'Turn' END AS wait_event,
    'active' AS state, NULL::BIGINT AS backend_xid, NULL::BIGINT AS backend_xmin, NULL::BIGINT AS query_id,
    sql AS query, 'client backend' AS backend_type, id AS job
FROM _running;

CREATE MACRO format_type(type_id, modifier) AS
    (SELECT any_value(spelling) FROM _types AS _t WHERE _t._oid = type_id)
    || CASE WHEN modifier > 0 THEN format('({},{})', (modifier - 4) >> 16, (modifier - 4) & 65535)
        ELSE '' END;
CREATE MACRO to_regclass(relation) AS (
    SELECT any_value(relid) FROM _columns AS _c
    WHERE lower(replace(regexp_replace(relation::TEXT, '^"?public"?\.', ''), '"', ''))
        IN (_c._key, regexp_replace(_c._key, '^pg_temp\.', '')));
CREATE OR REPLACE MACRO pg_table_is_visible(relation) AS
    relation IN (SELECT _c.relid FROM _columns AS _c WHERE _c._schema IN ('public', 'pg_temp'));
CREATE OR REPLACE MACRO pg_my_temp_schema() AS
    (SELECT coalesce(max(_n.oid), 0) FROM _schemas AS _n WHERE _n.nspname = 'pg_temp');
CREATE MACRO to_regtype(type_name) AS (
    SELECT any_value(_oid) FROM _types AS _t WHERE type_name::TEXT IN (_t._name, _t.spelling));
CREATE MACRO pg_table_size(relation) AS (
    SELECT any_value(size) FROM _columns AS _c WHERE _c.relid = relation);
CREATE MACRO pg_get_viewdef
    (relation) AS (SELECT any_value(_view) FROM _columns AS _c WHERE _c.relid = relation::BIGINT),
    (relation, pretty) AS (SELECT any_value(_view) FROM _columns AS _c WHERE _c.relid = relation::BIGINT);
CREATE MACRO pg_total_relation_size(relation) AS pg_table_size(relation);
CREATE MACRO pg_relation_size(relation) AS pg_table_size(relation);
CREATE MACRO current_setting
    (wanted) AS (SELECT any_value(setting) FROM _settings AS _s WHERE _s.name = lower(wanted)),
    (wanted, quietly) AS (SELECT any_value(setting) FROM _settings AS _s WHERE _s.name = lower(wanted));
-- It is called only on the columns of an index.
CREATE MACRO information_schema__pg_expandarray(items) AS NULL::STRUCT(x BIGINT, n BIGINT);
-- DuckDB calls it for the bare word, unless that is a column.
CREATE OR REPLACE MACRO user() AS (SELECT name FROM _caller);
CREATE MACRO current_database() AS 'foresum';
CREATE MACRO current_catalog() AS 'foresum';
CREATE MACRO current_schema() AS 'public';
CREATE MACRO current_schemas(implicit) AS
    CASE WHEN implicit THEN ['pg_catalog', 'public'] ELSE ['public'] END;
CREATE MACRO pg_get_userbyid(id) AS 'foresum';
CREATE MACRO pg_encoding_to_char(id) AS 'UTF8';
CREATE MACRO pg_is_in_recovery() AS false;
CREATE MACRO pg_backend_pid() AS (SELECT _pid FROM _caller);
CREATE MACRO pg_cancel_backend(backend) AS {'_cancel': backend::BIGINT};
CREATE MACRO pg_terminate_backend(backend) AS {'_cancel': backend::BIGINT};
-- No lock can be taken. Pools call this as they take a connection back.
CREATE MACRO pg_advisory_unlock_all() AS '';
CREATE MACRO quote_ident(word) AS CASE WHEN regexp_full_match(word, '[a-z_][a-z0-9_]*') THEN word
    ELSE '"' || replace(word, '"', '""') || '"' END;
CREATE MACRO array_upper(items, dimension) AS nullif(len(items), 0);
CREATE MACRO pg_get_keywords() AS TABLE SELECT keyword_name AS word FROM duckdb_keywords();
