"""What aggregators and coordinators share: configuration, listeners and peer requests."""
