# A slow broker gives way
