"""Runs the command line as `python -m epochfence`."""

from epochfence.cli import main

if __name__ == "__main__":
    main()
