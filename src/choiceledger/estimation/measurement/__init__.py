"""What a fit asks of each resident, and how it reads the releases."""
