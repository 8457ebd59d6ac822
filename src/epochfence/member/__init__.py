"""A member: the public Replica, the group leader, the rank executor and their connections."""
