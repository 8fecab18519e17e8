# Data far larger than memory
