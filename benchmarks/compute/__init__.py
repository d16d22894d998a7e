"""CPU time and memory of one process: the kernel, imports and pooled fits."""
