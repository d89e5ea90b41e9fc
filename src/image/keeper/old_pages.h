// An NFS client keeps the outdated pages of a file for as long as any process of its host has that
// open for writing. The preloaded library drops them at each first open after a move. A static
// program does not, and nobody knows which files it will read.
#pragma once

namespace ferry::image::keeper {

// Drops the cached pages of each file on a file server that a process of the user has open for
// writing. Only the first call does so, since any later page is newer than the rank's arrival.
void drop_pages_kept_by_writers();

}  // namespace ferry::image::keeper
