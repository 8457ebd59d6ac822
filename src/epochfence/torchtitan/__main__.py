"""`python -m epochfence.torchtitan` replaces `python -m torchtitan.train`."""

from torchtitan.train import main

from epochfence.torchtitan import Trainer

if __name__ == "__main__":
    main(Trainer)
