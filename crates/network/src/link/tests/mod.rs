mod delivery;
mod invalid_frames;
mod loss;
mod packets;
mod rate_control;
mod simulation;
