# Three Iceberg answers that differed from their model

An independent test of lakes left three of 897 answers unexplained. Its seeds were not kept, so they cannot be rerun.

A new trial took 40 tables through 12 random steps each: appends, rollbacks, a new partition, and renames, drops and
additions inside a struct and a list of structs. It compared all the rows of 439 states with a model that went by field ids.

The 989 values that differed were of one kind. pyiceberg stores a null list of structs as an empty one, as pyarrow's
reading of each file showed, and Foresum reads what is stored. That is the first test's third answer. The other two agreed
with pyiceberg, as this would too, but that they had this cause is not proved.
