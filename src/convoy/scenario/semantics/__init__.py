"""What a plan means: initialisation, stops and the sampling of tables."""
