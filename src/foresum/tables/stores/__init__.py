"""Reading files where they lie: on a file system, or in S3."""
