# A URL became a local directory

`--export-dir s3://bucket/job` wrote to `./s3:` and logged success, since `Path` accepts any text.

`parse_local_path` now refuses a leading `scheme:/`. A test for `://` would miss a `Path`, which has already dropped one slash.
`create_app` applies it to every parameter of type `Path`, so a new option needs no code. A directory that is really
named `s3:` remains usable by its absolute path. Test: `tests/cli/test_urls.py`.
