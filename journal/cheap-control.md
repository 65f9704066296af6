# Cheap control
