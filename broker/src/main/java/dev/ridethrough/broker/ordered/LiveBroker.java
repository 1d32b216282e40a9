package dev.ridethrough.broker.ordered;

/** A broker that has reported recently, and the state of its block store. */
public record LiveBroker(String id, StoreIntegrity storeIntegrity, boolean isStoreLoaded) {}
