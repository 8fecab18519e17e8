# Damage to the data
