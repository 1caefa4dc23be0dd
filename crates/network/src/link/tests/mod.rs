mod delivery;
mod invalid_frames;
mod loss;
mod rate_control;
mod simulation;
