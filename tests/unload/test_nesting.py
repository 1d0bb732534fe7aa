from foresum.model.sql.nesting import types_in, with_types

KIND = """STRUCT(UUID UUID, "BIT)" MAP(ENUM('a''b', 'BIT)'), TIME WITH TIME ZONE[2]), n {})[]"""


def test_names_and_texts_are_not_taken_for_types():
    kind = KIND.format("UNION(d DECIMAL(4,2))")
    assert types_in(kind) == {"UUID", "ENUM", "TIME WITH TIME ZONE", "UNION", "DECIMAL"}
    changed = with_types(KIND.format("BIT"), {"UUID": "VARCHAR", "BIT": "BLOB"})
    assert changed == KIND.format("BLOB").replace("UUID UUID", "UUID VARCHAR")
