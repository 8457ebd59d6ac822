"""Detection of silent groups, hung groups and broken links."""
