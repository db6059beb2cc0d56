# Spilling as sequential disk work
