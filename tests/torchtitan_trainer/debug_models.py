"""Smaller versions of torchtitan's debug models."""

from torchtitan.models.deepseek_v3 import deepseekv3_args
from torchtitan.models.llama3 import llama3_args


def narrow_debug_models():
    """At their full width, each member's data directory takes up to 1 GB."""
    vars(llama3_args["debugmodel"]).update(dim=32, n_heads=4, n_layers=2, multiple_of=32)
    vars(deepseekv3_args["debugmodel"]).update(
        dict.fromkeys(("dim", "inter_dim", "moe_inter_dim", "kv_lora_rank"), 32),
        **dict.fromkeys(("qk_nope_head_dim", "qk_rope_head_dim", "v_head_dim"), 8),
        n_heads=2,
        n_layers=4,
    )
