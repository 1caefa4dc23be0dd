mod bursts;
mod delivery;
mod invalid_frames;
mod loss;
mod packets;
mod rate_control;
mod round_trip;
mod simulation;
