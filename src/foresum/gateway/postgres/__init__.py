"""The Postgres protocol, version 3, over the query service. See docs/reference/postgres.md.

`messages` frames it, `handshake` opens a connection and `connection` follows its conversation.
`statements` decides what each statement is: a job, a setting, or a question about the `catalog`.
`types` and `rows` turn parameters and answers from and into Postgres's forms.
"""
