# A build profile for measuring
