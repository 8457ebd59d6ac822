"""Fits a small network with JAX and Optax on the core API. Needs `jax` and `optax`.

epochfence run --groups 3 -- python examples/train_jax.py --steps 200
"""

import argparse

import jax
import jax.numpy as jnp
import numpy as np
import optax

from epochfence import Replica, SavedStep

Arrays = dict[str, np.ndarray]
optimizer = optax.chain(
    optax.clip_by_global_norm(1.0), optax.adamw(optax.cosine_decay_schedule(0.02, 1000))
)


def create_tree() -> dict:
    first_key, second_key = jax.random.split(jax.random.key(0))
    model = {
        "hidden": jax.random.normal(first_key, (8, 64)) / 8,
        "output": jax.random.normal(second_key, (64,)) / 8,
    }
    return {"model": model, "optimizer": optimizer.init(model)}


def flatten_tree(tree: dict) -> Arrays:
    """Return writable copies of the leaves, by their paths."""
    leaves = jax.tree.leaves_with_path(tree)
    return {format_path(path): np.array(leaf) for path, leaf in leaves}


def fill_tree(template: dict, arrays: Arrays) -> dict:
    """`jnp.array` copies. `jax.device_put` may alias memory that a heal or an abort overwrites."""
    tree = jax.tree.map_with_path(lambda path, _: jnp.array(arrays[format_path(path)]), template)
    return jax.block_until_ready(tree)


def format_path(path: jax.tree_util.KeyPath) -> str:
    return jax.tree_util.keystr(path, simple=True, separator=".")


@jax.jit
@jax.value_and_grad
def compute_gradients(model: dict, batch_index: int) -> jax.Array:
    """The batch depends only on its index, so any group can take over a failed group's batch."""
    inputs = jax.random.normal(jax.random.fold_in(jax.random.key(1), batch_index), (64, 8))
    outputs = jnp.tanh(inputs @ model["hidden"]) @ model["output"]
    return jnp.mean((outputs - jnp.sin(inputs[:, 0]) - inputs[:, 1]) ** 2)


@jax.jit
def step_optimizer(tree: dict, gradients: dict) -> dict:
    updates, optimizer_state = optimizer.update(gradients, tree["optimizer"], tree["model"])
    return {"model": optax.apply_updates(tree["model"], updates), "optimizer": optimizer_state}


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--steps", type=int, default=200)
    arguments = parser.parse_args()
    template, state = jax.eval_shape(create_tree), flatten_tree(create_tree())

    def apply_update(state: Arrays, gradients: Arrays, step_index: int) -> None:
        tree = step_optimizer(fill_tree(template, state), fill_tree(template["model"], gradients))
        state.update(flatten_tree(tree))

    def report_step(saved: SavedStep) -> None:
        if saved.metrics and saved.index % 20 == 0:
            print(f"step {saved.index}: loss {saved.metrics['loss']:.6f}", flush=True)

    environment = {"jax": jax.__version__, "optax": optax.__version__}
    with Replica(state, apply_update, on_saved=report_step, environment=environment) as replica:
        for step in replica.iter_steps(arguments.steps):
            model = fill_tree({"model": template["model"]}, state)["model"]
            loss, gradients = compute_gradients(model, step.batch_index)
            replica.submit_gradients(flatten_tree(gradients), metrics={"loss": loss})


if __name__ == "__main__":
    main()
