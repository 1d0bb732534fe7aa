create temp table t(id int,i int,j int,b bigint,f float8,r real,n numeric(10,2),s text,p text,x text,ts timestamp,tz timestamptz,d date,e date,v interval,o boolean,l int[],tm time);
insert into t values
(1,7,2,10000000001,2.5,0.1,10.05,'a_b','_','1.5','2024-01-15 01:47:01.125','2024-01-15 01:47:01.125+00','2024-01-31','2023-03-05','1 day 02:03:04.5',true,array[1,2,3],'01:02:03.5'),
(2,-7,-1,-5,-0.5,2.675,-2.50,'Hello World  ','l+','12','2024-07-01 22:34:59.75','2024-07-01 22:34:59.75+00','2023-12-31','2024-02-29','2 months 3 days',false,array[3,null],'23:59:59'),
(3,3,0,3,2.675,1.5,0.30,'a\b%é','','0.00045','1999-12-31 23:59:59','2024-11-03 06:30:00+00','2021-01-03','2000-01-01','36 hours',null,array[]::int[],'12:00'),
(4,100,3,2,0.0004,16.5,2.50,'','a','-3','2000-01-01','2024-03-10 07:30:00+00','2000-02-29','2001-01-01','45 days',true,array[5],'00:00'),
(5,null,1,null,null,null,null,null,'b',null,null,null,null,'2020-01-01',null,null,null,null),
(6,1,null,7,1.005,3,1.00,'x,y,,z',null,'7','2024-02-29 12:00:00.000001','2024-02-29 12:00+00','2024-12-30',null,'0',false,array[2,2],'06:00');

-- These give Postgres's rows. A line is a query, or what is selected from each row.
select g::text from generate_series('2024-11-02 01:30'::timestamptz, '2024-11-04', interval '1 day') z (g)
select g::text from generate_series('2024-11-02 01:30'::timestamptz, '2024-11-03 01:40-04', '1 day') g
select generate_series::text from generate_series('2024-11-04 01:30'::timestamptz, '2024-11-01', '-1 day')
select g::date, count(id) from generate_series('2024-01-30'::date, '2024-02-01'::date, interval '1' day) g left join t on d = g group by 1 order by 1
select max(f / j) filter (where j <> 0), sum(case when j <> 0 then f / j end), count(nullif(f, f) / j) from t
select j, sum(f / j) from t group by 1 having j <> 0 and count(*) > 0 order by 1
select j, count(*) from t where f / j > 0 group by 1 having j <> 0 order by 1
select j, 1.0 / j from t group by 1, 2 having j <> 0 order by 1
coalesce(f, f / j), coalesce(n, f / j), case when j <> 0 then f / j end
select sum(coalesce(f, f / j)), sum(coalesce(n, f / j)) from t
select o, avg(f / id) > 1 or count(*) > 2 from t group by 1 having count(*) > 1 and sum(f / id) > 0 order by 1
sum(f / id) over (order by id) > 2 and rank() over (order by id) > 1
select id from t where j = 0 or f / j > 1 order by id
select id from t where j <> 0 and f / j > 1 order by id
select case when j <> 0 then q end from (select id, j, f / j as q from t) z order by id
select f / j, count(*) from t where j <> 0 group by f / j having f / j > 0 and count(*) > 0 order by 1
select id, sum(f) / sum(j) from t group by id having sum(j) <> 0 order by 2 desc, 1
select sum(a.f / a.j) from t a join (select id from t where j <> 0) z using (id)
select f / j from t limit 1
case when j = 0 then 0 else f / j end, coalesce(j * 0, f / j), j <> 0 and f / j > 1, f / nullif(j, 0)
select stddev_pop(f * 'infinity'::float8)::text, var_pop(f) from t where id = 1
x::numeric * x::numeric, (x || '')::numeric * (id || '.0000000001')::numeric
(x || '')::numeric * (id || '.0000000001')::numeric / 7
select covar_samp(j, cot(j))::text, corr(j, cot(j))::text, regr_intercept(cot(j), j)::text, corr(j, 1) from t where id < 5
'\x3132' in (x::bytea, '\x3132'), ts > '2024-01-01 10:00+02', '2024-01-01 10:00+02' || s
select sum(case when o then i::numeric(38,0) else i::numeric(38,0) * 0.4 end) from t
select sum(n) from t union all select sum(id)::numeric from t order by 1
select sum(id)::numeric as "A" from t union all select sum(n) from t union all select 0.125 order by "A"
select x / 0.5 from (select sum(id)::numeric from t union all select sum(n) from t) z (x) order by 1
select case when sum(id) > 0 then sum(n) * 0.85 else sum(n) end from t
select case when sum(id) < 0 then sum(b) when true then 0.125 else 0.5 end from t
select least(sum(id)::numeric, sum(n)) from t
select coalesce(nullif(sum(id), 21)::numeric, '0.25') from t
select * from (values (1::numeric(38,0)), (1.25)) v order by 1
with a as (select id, i::numeric(38,0) k from t), c as (select id, n from t) select k from (select * from a union select * from c) z order by 1
select id::numeric(38,0) k, abs(id::numeric(38,0)) from t group by 1 except select n, 1 from t order by 1
with a as (select n from t) select sum(i)::numeric from t union all (select n from a union all select 0.125) order by 1
select sum(id)::numeric from t union all select '0.25' order by 1
i::numeric(38,0) = any(array[7.2]), 7.2 = any(array[i::numeric(38,0)]), i::numeric(38,0) in (select 7.2)
7.2 in (select i::numeric(38,0) from t), n + 0.2 in (select u.id::numeric(38,0) from t u where u.id <= t.id + 3), (7.2, 1) in (select i::numeric(38,0), id from t)
array[i::numeric(38,0), n], array_append(array[i::numeric(38,0)], n), array[i::numeric(38,0)] || array[n]
lag(i::numeric(38,0), 1, n) over (order by id), lag(n, 1, i::numeric(38,0)) over (order by id), count(*) over (order by i::numeric(38,0) range 5.6 preceding)
'{"a": "x", "b": {"a": null, "b": "a"}}'::json ->> 'a', '{"a": null, "b": {"a": 1}}'::json ->> 'a', '{"b": {"a": "a"}}'::json ->> 'a', '{"a": {"a": true}}'::json -> 'a' ->> 'a'
select n from (select n from t) a full join (select n from t) z using (n) order by 1
select extract(epoch from to_timestamp('2024-07-01 12:00', 'YYYY-MM-DD HH24:MI')), (to_timestamp('2024-07-01', 'YYYY-MM-DD') at time zone 'Asia/Tokyo')::text
select to_timestamp('13:05', 'HH24:MI')::time, to_date('03-01', 'MM-DD') < '0001-01-01', to_char(to_timestamp('13:05', 'HH24:MI'), 'HH12:MI AM'), to_char(to_date('03', 'MM'), 'Mon'), to_timestamp('13:05', 'HH24:MI') - to_timestamp('12', 'HH24')
select count(*) from t where ts >= to_timestamp('2024-01-15 01:47', 'YYYY-MM-DD HH24:MI') and tz < to_timestamp('2024-07-01 19', 'YYYY-MM-DD HH24')
j::numeric(38) % 0.1, mod(sum(b) over (), 0.3), n % 0.25, to_timestamp(e::text, 'YYYY-MM-DD') in (select ts from t)
33::bigint::numeric::text, b::numeric::text, sum(b) over ()::numeric || ''
r - round(2), sign(1) / r, (floor(r) + r)::text, coalesce(r, extract(epoch from v))::text, greatest(r, exp(0.5))::float8
r in (n, 0.1, 2), r in (0.1, 0.2, f), r in (j, '0.1'), d in (tz, '2024-01-31 23:00+02'), '2024-01-31 23:00+02' not in (d, tz)
select d in (tz, '2024-01-31'), count(*) from t group by d in (tz, '2024-01-31') order by 1
'{"a": [1, 2]}'::json ->> 'a', '{"a": 1.50}'::json ->> 'a', ('{"a": [1, 2]}'::json -> 'a')::text, '{"a": "1.50"}'::json ->> 'a'
'{"a": {"]": [1e2, "}", {"k" : 1.0}]}}'::json -> 'a' -> ']' ->> (id - 3), '{"_": [1, 2], "l+": 1.50, "": { }}'::json ->> p
select ('{"a": ' || n || '}')::json ->> 'a', count(*) from t group by ('{"a": ' || n || '}')::json ->> 'a' order by 1
to_json(n)::text, to_json(array[f, 1])::text, array_to_string(array[r, 1], ','), array_to_string(array[o], ',')
select avg(v)::text, (avg(age(e, ts)) filter (where id < 4))::text, avg(tz - ts)::text from t
to_timestamp(tan(i::float))::text, (extract(epoch from ts) / 1.0) % 60
substring(s from '\d|\w+'), substring(s from '(_)?b|l'), regexp_replace(s, '(l)|(l)(o)', '<\1,\2,\3>', 'g'), substring(s from '^(.*?)l')
regexp_replace(s, '\s*', '', 'g'), regexp_replace(s, '^\s+|\s+$', '.', 'g'), regexp_replace(s, p || 'b', '')
nullif(n / 0.1, b), n / 0.1 = any(array[i]), n / 0.1 < i::float, (n / 0.1 - 2.5)::bigint
25e-1::int, 3 * 1e-1 = 0.3, id * 1e-1 = 0.3, 'x' || .5, 0.25::numeric(2, 2)::text, x::"char"::text
array_to_string(l, nullif(',', ',')), array_to_string(array[null::int], ','), lag(n, 1, '0.005') over (order by id)
overlay(s placing 'e' from 3 for id - 3), overlay(',' placing 'e' from 1 for id - 3), (interval '-1 day 8 hours')::text
select * from (select i, id from t) a join (select j, id from t) z using (id) order by 1
with z (k, y) as (select * from (select i, id from t) a natural full join (select id from t) c) select sum(y) from z
select * from (select i, j, id from t) a join (select id, b from t) c using (id) join (select 1 o, 2 j) z using (j) order by 2
select * from (select i, id from t) a join (select id, i from t) z using (id, i) order by 1
select '2024-11-02 01:30-04'::timestamptz + interval '1 day', '2024-11-03 01:30-04'::timestamptz + interval '0 day'
concat(nullif(nullif(r, 1), f))
r in (0.1), r in (n, 0.1), r in (0.1, 0.2), r in (select 0.1), 0.1 in (select r), r = any(array[0.1]), 0.1 = any(array[r])
n / 0.1 >= 3, 3 <= n / 0.1, n / 0.1 = 3, n / 0.1 in (3, 4), n / 0.1 between 3 and 4, id / 10.0 + 0.1 > 0.3
select id from t group by id having sum(n) / 0.1 >= 3 order by id
select count(*) from t a join t z on a.n / 0.1 = z.i
(3 * id / 10.0) % 0.1, mod(n / 0.1, 3), (n / 0.1) % 7 = 2.5
extract(epoch from ts) / 1.0 > 1709208000
substring('https://x' from '^(http|https)'), regexp_replace('Ab c', '(?i)(?:x|a|ab)', ''), regexp_split_to_array('a, b,c', ',|, ')
(select y from (select 9 as i, i + 1 as y) z)
(select count(*) from unnest(array[[1, 2], [3, 4]]))
floor(i / 2), trunc(i / 3), i / 2.0, n / 2, floor(i) / 2
extract(year from ts) / 10, date_part('minute', ts) / 15
date_trunc('hour', ts) + interval '5 minutes' * floor(extract(minute from ts) / 5)
round(extract(minute from ts) / 2), round(date_part('minute', ts) / 2), (extract(minute from ts) / 2)::int
extract(second from ts), extract(second from tz)::int, extract(milliseconds from ts), date_part('second', v)
(extract(epoch from ts) * 1000000)::bigint::text
round(f), round(r), round(n), round(i / 2.0), round(i::float / 2), round(i::numeric / 2)
f::numeric, r::numeric, x::numeric, n::numeric, b::numeric * b, f::numeric * f::numeric
round(f::numeric, 2), round(f::numeric), round(r::numeric, 2), f::numeric(12, 2), r::numeric(12, 2)
floor(n / 0.1), ceil(n / 0.05), (n / 5)::int, (n / 5)::numeric(10), f::int, n::int
round(100.0 * i / 8, 1) || '%', round(f::numeric, 2)::text, round(n, 4)::text, floor(f)::text, 1.5::numeric::text
extract(year from ts) || '-' || extract(month from ts), concat(s, null, r, o), v::text
s like 'a\_b', s like 'a_b', s not ilike 'A\\%', s like s, s like 'a!_b' escape '!'
s similar to 'a%', s not similar to '(a|H)_[a-z]%', s similar to 'a.b', s similar to 'a\_b'
s ~ 'W.r', s ~* '^hello', s !~ 'l{2}', (s || chr(10) || 'z') ~ 'b.z'
regexp_replace(s, 'l', '[\&]'), regexp_replace(s, '(l)(.)', '\2\1', 'g')
substring(s from 'l+'), substring(s, '(l)o'), substring(s from 0 for 3), substr(s, j, 2), substr(s, i)
s::varchar(2), i::character varying(2), i::char, to_hex(i), to_hex(b), i >> 1
ts at time zone 'America/New_York', tz at time zone 'utc', tz at time zone 'Etc/GMT+3'
tz at time zone (case when o then 'Asia/Tokyo' else 'UTC' end)
'2024-07-01 12:00:00+02'::timestamp, ts > '2024-07-01 23:00:00+02', tz > '2024-07-01 23:00:00+02'
date_trunc('month', d), date_trunc('month', d) at time zone 'UTC', d at time zone 'Asia/Tokyo'
tz - timestamptz '2024-01-01', extract(epoch from tz - date_trunc('year', d)), tz - v
date_trunc('century', ts), date_trunc('millennium', tz)
array_length(l, 1), string_to_array(s, ','), string_to_array(s, p), l[1]
2 = any(l), 2 <> all(l)
(i, j) = (7, null), (i, j) < (7, 3), (i, j) <> (1, 2), (i, j) in ((7, 2), (1, 5)), (i, j) is not null
r = 0.1, r > 0.1, (r * 100000000 + 1) - r * 100000000, n = '10.054', n < '10.054'
rank() over (order by i desc), sum(i) over (order by n desc, id)
select sum(b) / count(*), round(sum(f)), sum(f::numeric), round(avg(f)::numeric, 5) from t
select round(avg(j)), avg(j)::int, round(avg(j::float8)) from t where id < 3
select round(a) from (select avg(j) a from t where id < 3) z
with z as (select extract(year from ts) y from t) select y / 10 from z order by 1
select percentile_cont(0.37) within group (order by n), percentile_cont(0.37) within group (order by i) from t
select percentile_cont(array[0.37, 0.5]) within group (order by n) from t
select round(f), l[2:] from t where (i, j) in (select i, j from t) order by id limit 1 + 1
select sum(case when o then n end), coalesce(sum(n) filter (where id = 5), 0.125) from t
select corr(i, 1), regr_slope(i, 1), corr(i, j) from t
select i from t order by i desc limit 2
select id, sum(i) as total from t group by 1 order by total desc limit 2
select array_agg(id order by i desc), string_agg(id::text, ',' order by i desc) from t
select f::numeric, f::numeric / 2, round(t.f) from t group by f::numeric, round(f) order by round(f) desc, 1
select -n as n, count(*) from t group by t.n order by n::numeric
select generate_series(1, 3)
select round(extract(day from g) / 2) from generate_series(timestamp '2024-01-01', timestamp '2024-01-03', interval '1 day') z(g) order by 1 limit 2 * (0 + 1)
select round(2.5::float8), 'a_b' like 'a\_b', 0.0004::float8::numeric, 16777217::float
round((b::float / 7)::numeric, 2), (b::float / 100)::numeric(18, 2), (b / nullif(j::float, 0)::numeric)
select round(max(u)::numeric, 2) from (select b::float / 100 as u from t) z
with z (a) as (select avg(j) from t where id < 3) select round(a) from z
select round(a) from (select avg(j) a from t where id < 3 union all select length('abc')) z order by 1
select a::numeric from (select extract(second from ts) a from t union all select 1) z order by 1
select sum((f::float8 / 9)::numeric), sum((f::double precision / 9)::numeric) / count(*) from t
select x::float8 from t where id <> 5 order by x desc limit 1
select count(*) from (select distinct on (f) f::int from t) z
select id from t where exists (select 1 from (select i::bigint from t where id = 1) z where i = 7) order by 1
select -id as "ID" from t order by id
nullif(n, '10.054'), nullif('2024-01-31', d), x::bytea = '\x3132', x::bytea::text, trim(chr(160) || s)
E'caf\u00e9\n\x41\101\'\ud83d\ude00', E'\xc3\xa9''\\'
(d::text || ' 12:00+02')::timestamp, coalesce(ts, '2024-07-01 12:00+02'), ts > any(array['2024-07-01 23:00+02']::timestamp[])
l[i - 8], l[1:i - 8], l || array[9], array_cat(l, l), i <> all(null::int[]), l <@ array[1, 2, 3], l @> array[null]::int[]
lag(i, 1, 0.5) over (order by id), lead(i, 1, f) over (order by id)
split_part(s, p, 1), split_part(s, '', 2), i >> 33, b >> 65, greatest(v, interval '1 month')
f not in ('Inf'::float8, -'Inf'::float8) and round(f) > 2
s like '%' || null || round(f) || '%'
with z as (select round(f) from t) select 1
date_trunc('month', tz) + interval '1 month -1 second', tz - interval '1 day 2 hours', tz + (-v), tz + '1 month -1 day'
select max(i) from (select i from t union all select '1000') z
select count(*) from (select ts from t except select '2000-01-01') z
select min(x) from (values (1.5), ('1.25')) z(x)
d between '2024-01-31 10:00' and now(), (n + 0.02) * 1e6 = 10070000, n * 1e-2 = 0.1005, nullif(r, 0.1) is null
select code from (values ('007'), ('010')) z(code) order by 1
select '007' union select max('5') from t union select a from (select '010' a) z order by 1
select id from t where (ts, i) in (('2000-01-01', 100), ('1999-12-31T23:59:59', 3)) or (n, o) in (('1.0', 'f'), ('9', 'f')) order by 1
select id + 1 as id from t group by id + 1 having id + 1 > 5 order by 1
select count(*) from t where ts in (select ts::date from t group by ts::date having ts::date > '1999-01-01')
select w::date as w from (select d::text w from t) z group by w::date having w::date > '2024-01-01' order by 1
select id, z.* from t, lateral (select f::int where f > 2.6) z order by t.f
select count(*), o from t group by o order by count desc, o
'2024-01-15T03:00:00+01' between tz and tz + interval '1 hour', '2024-01-31 +09' between e and d, '2000-01-01 00:00:00+09' between ts and ts
select count(row_to_json(z)), count(a) from (select a.id from t a left join t u on a.i = u.j) z, t a
select q from (select id, j, f / j as q from t) z where j <> 0 order by id
select q from (select id, j + 1 as k, f / j as q from t) z where k <> 1 order by id
select case when j <> 0 then q end from (select id, j, f / j as q from t) z order by id
select count(*) from (select f / j as q from t) z
select id from (select * from (select id, f / j as q from t) y) z order by id
select q from (select * from (select id, j, f / j as q from t) y where id > 0) z where j > 0 order by id
select sum(q) filter (where j <> 0) from (select j, f / j as q from t) z
select count(*) from (select j, f / j as q from t) z where j = 0 or q > 1
select count(*) from (select j, f / j as q from t) z where j <> 0 and q > 1
select coalesce(f, q) from (select id, f, f / j as q from t) z order by id
with c as (select id, sum(j) as k, sum(f) / sum(j) as q from t group by id) select q from c where k <> 0 order by id
with c as (select j, sum(f / j) as q from t group by j) select q from c where j <> 0 order by j
with c as (select j, sum(f / j) as q from t group by j) select j, max(q) from c group by j having j <> 0 order by j
with c (k, q) as (select j, 1.0 / j from t group by 1, 2) select q from c where k <> 0 order by k
with c as (select j, f / j as q from t) select q from c join (select 2 as j) u using (j)
with c as (select j, f / j as q from t) select 1
select q from (select id, n / j as q from t) z join t using (id) where t.j <> 0 order by id
select q from (select f / j as q from t) z limit 1
select count(*) from (select id, j from t where f / j > 1) z where j <> 0
select count(*) from t a join t b on a.id = b.id and b.j <> 0 where b.f / b.j > 1
select count(*) from t a join t b on a.id = b.id and a.f / b.j > 1 where b.j <> 0
select count(*) from t a left join t b on a.id = b.id and b.j <> 0 where b.f / b.j > 1
select count(*) from t a join t b on a.id = b.id + 3 where a.f / b.id > 0 and a.j <> 0
select count(*) from t where j <> 0 and f / j > 0 and n / j > 0
select f / id / id, count(*) from t group by f / id, id order by 1
select f / id from t group by f / id having f / id > 0 and sum(f) / sum(id) > 0 order by 1
select q from (select id, f / j as q, row_number() over (order by id) as rn from t) z where rn = 1 and q > 0
select sum(f / id) / count(*) / max(id) from t
select case when false then (select sum(f) / sum(j) from t where id = 3) end
select exists (select q from (select f / j as q from t) z)
select q from (select id, s, f / j as q from t) z where s like 'a\_b'
select q from (select id, d, f / j as q from t) z where d > current_date - 100000 and id <> 3 order by id
select q from (select id, f / j as q from t) z where id in (select 1)
select q from (select id, f / j as q from t) z where id = any(array[1, 2]) order by id
select q from (select distinct j, f / j as q from t where id <> 3) z order by j
select sum(q) from (select j, f / j as q from t) z group by j having sum(j) > 0 and j <> 0 order by 1
b * 10000000 > 0.3333333333333333333333333333
b * 10000000 > -0.3333333333333333333333333333::numeric
(array[3, null])[nullif(2.5, (n / 0.1)):extract(milliseconds from tm)]
b * 10000000 > 0.3333333333333333333333333333, b * 10000000 > -0.3333333333333333333333333333::numeric
substring(s from '(.*?)_.*'), regexp_replace(s, '(.*?)_(.*)', '<\1,\2>'), substring(s from '(\w+ )+'), regexp_replace(s, '(,\w*)+', '<\1>')
substring(s from '(.*?)_(.*)')
select g::text from t, generate_series(e, e + 2, '1 day') z (g) where id = 1 order by 1
select g::text from generate_series('2024-10-02 01:30'::timestamptz, '2024-10-05', '1 day 1 hour') g
select generate_series(tz, tz + interval '5 days', v)::text from t where id = 1 order by 1
select extract(day from to_date('02-29', 'MM-DD')), extract(hour from to_timestamp('02-29 12', 'MM-DD HH'))
select regr_sxx(1, x)::text, regr_syy(x, 1)::text, regr_r2(1, x), regr_slope(1, x)::text, regr_intercept(1, x)::text, corr(1, x), covar_pop(x, 1)::text from (select cot(j) as x from t where j = 0) z
round((array[i / 2.0])[1]), round((array[f])[1]), (array[1, 2, 3])[nullif(2.5, n / 0.1):3], nullif('1.254', j::numeric(38))
select v, o, f from (select id, v, o, f from t where id = 1 union all select 2, '1 d', 'f', '1e3') z order by id
('0.' || repeat('1', 18) || '000')::numeric, (id || '.1234567890123456')::numeric
2 not in (select unnest(l)), 2 <> all (select unnest(l)), 2 <> all (l), 2 in (select unnest(l)), 2 = any (l)
select count(*) from t where id not in (select unnest(null::int[]))
select count(*) from t where 'x' not in (select unnest(string_to_array(s, ',')))
select count(*) from t where id not in (select unnest((select array_agg(id) from t where false)))
(i, j) between (1, 1) and (7, 2), (j, i) not between (1, 1) and (2, 7)
(j, i) > all (select j, i from t where id in (2, 3)), (i, j) <= any (select i, j from t where id > 4), (j, i) >= all (select j, i from t where false)
select count(*) from t where (j, i) > all (select j, i from t where id = 2)
(i, j) > any (select i, j from t where id > 5), (i, j) < all (select i, j from t where id in (1, 4) union select 7, null)
select id from t group by id having (max(j), id) >= all (select j, id from t where j < 3) order by 1
(i, j) in (select i, j from t where id > 3), (i, j) not in (select i, j from t where id > 4)
(i::numeric * 2)::text, (n::numeric * n)::text, (round(n, 1) + 1)::text
(f * 3 + 0.1)::numeric::text, (-0.0 * f)::numeric::text, lag(0.5, 1, '1.254') over (order by id)
select c::text, atanh(h) from (select (f / 3)::numeric as c, tanh(i)::numeric as h from t where id = 1) z
select s || '-' || p || '/' || x || 'x' || 'y', round(avg(i)) from t group by s || '-' || p || '/' || x, s || '-' || p order by 1, 2
select s || '-' || p || 'x', round(avg(i)) from t group by s || '-' || p order by 1, 2
select k::float8 from (select r as k from t where id = 1 union all select n / 7 from t where id = 1) z order by 1
select 0.5 in (select j::numeric(38)) from t group by 1 order by 1
select '{"n": 1E+3}'::json ->> 'n', '[-0]'::json ->> 0, '{"a": "x", "b": {"a": []}}'::json -> 'a' ->> 0, '{"a": {"a": 1}}'::json -> 'a' ->> 0
select id from t where extract(second from ts) - 1.025 = 0.1
select k::float8 from (values (0.1::real), (1 / 7.0)) z (k) order by 1
select n in (select max(n) from t), count(*) from t group by n in (select max(n) from t) order by 1
select '$' || sum(coalesce(n, 0)), max(case when id = 1 then n else 0 end)::text from t
select c::text from (select sum(coalesce(n, 0)) c from t) z
select c::text from unnest(array[0.25, 0.50]) c

-- These are refused.
select 0.5 in (select j::numeric(38)) from t group by 0.5 in (select j::numeric(38))
select c::text from unnest(array[0.25, 0.5]) c
select sum(coalesce(nullif(n, n), 0))::text from t
select k from (select n / 7 as k from t) y full join (select r as k from t) z using (k)
(f / 100000)::numeric::text
(x::numeric + 1)::text
(1.5::numeric + i)::text
array_to_string(array[1.5, 2]::numeric[], ',')
lag(n, 1, 0) over ()::text
select (i, j) = all (select i, j from t) from t
select avg(distinct v) from t
array_to_string(array[n / 0.1], ',')
select array_to_string(c, ',') from (select array[n, 1] as c from t) z
nullif(n, extract(milliseconds from v))::numeric::text
select d from t union all select '03/01/24'
regexp_replace(s, '((a)|_)+', '\2')
select count(z) from t a left join t z on a.i = z.j
select id from t z where z is null
regexp_replace(s, '^.', 'x', 'gn')
'{"/a": 1}'::json ->> '/a'
i::bit(4)
array[s]::varchar(1)[]
ts >= '2024-01-15 1:00 PM'
d >= '03/01/24'
nullif('1:00 PM', ('{}'::json -> 'a' ->> 'b')::time)
'{"a": 1, "a": 2}'::json ->> 'a'
select k from (select id::numeric(38) k from t) a full join (select n k from t) z using (k)
regexp_replace(s, '(a|ab)(bcd)?', 'X')
regexp_replace(s, 'l*', '-', 'g')
regexp_split_to_array(s, ',?')
regexp_replace(s, p || '|a', '')
b % log(33, 1.254)
array_to_string(array[1, 2.5], ',')
ts = any('{03/01/24}'::date[])
coalesce(tz, '2024-07-01 1:00 PST')
(d::text || ' 12:00 BST')::timestamptz
(d::text || ' 1:00 PM')::timestamp
select "x" from (select 1 as "X", 2 as "x" from t) z
i / 2
(d - e) / 7
extract(minute from ts)::int / 15
i / nullif(j, 0)
i / '2'
select 7 / 2
(current_date - date '2020-01-01') / 7
select sum(i) / count(*) from t
select sum(length(s)) / count(*) from t
select i / j, count(*) from t group by i / j
with z as (select extract(year from ts) y, i from t) select i / 10 from z
select id from t a where exists (select 1 from t b where a.i / 2 = b.j)
select (select max(i) from t) / 7
tz at time zone 'CET'
tz at time zone 'UTC+3'
tz at time zone (case when o then 'PST' else 'UTC' end)
tz > '2024-07-01 15:00:00 PST'
ts::timestamp(2)
s::char(3)
s similar to p
s ~ '\bWorld'
regexp_matches(s, 'l')
format('%s', s)
l::text
l[-1]
(n / 3)::text
array[d::text || ' 1:00 PM']::timestamp[]
select id + 1 as id from t full join t u using (id) group by 1 having id + 1 > 6
select id + 1 as id from (select id from t) group by 1 having id + 1 > 6
select sum("I") from (select *, i * 10 as "I" from t) z
with "T" as (select 1 as id) select count(*) from t
select c::text from (select 1::numeric as c from t union all select n from t) z
to_json(f)
