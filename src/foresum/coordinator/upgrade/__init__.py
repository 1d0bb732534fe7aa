"""What earlier releases stored, and the steps that bring it up to date.

| When | Module | Its step | The stamp that live code checks |
| --- | --- | --- | --- |
| Before a table's first job | `tables` | Inspects every file again | `Entry.is_outdated` |
| Before an upload's first job | `uploads` | Gives its columns today's types | `Entry.is_retyped` |
"""
