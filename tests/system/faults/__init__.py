"""What the fault matrix, the named scenarios and the soak have in common."""
