"""The sessions of group leaders, and the checks that a group passes before it joins."""
