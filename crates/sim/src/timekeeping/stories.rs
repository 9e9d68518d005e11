//! Scripted runs of the masters' world.
