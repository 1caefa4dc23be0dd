mod delivery;
mod invalid_frames;
mod rate_control;
mod simulation;
