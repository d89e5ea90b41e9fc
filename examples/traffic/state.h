// The rank's bulk memory. A wrong word in it stays wrong, and shows in the final digest.
#pragma once

#include <stdint.h>

void state_create(void);

// Rewrites this step's share, in a way that depends on the key. Returns a sample of the result.
uint64_t state_advance(uint64_t key);

uint64_t state_digest(void);
