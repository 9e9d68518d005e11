//! Links between nodes that are cut, long or short of bandwidth.

mod cut_links;
mod far_regions;
mod hubs;
mod low_bandwidth;
mod packets;
