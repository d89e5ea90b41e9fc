// The rank's bulk memory. A wrong word in it stays wrong, and shows in the final digest.
#pragma once

#include <stdint.h>

// Rewriting multiplies a word of incompressible state by this, and adds the step's key.
static const uint64_t state_multiplier = 0xd1342543de82ef95;

void state_create(void);
void state_destroy(void);

// Rewrites this step's share, in a way that depends on the key. Returns a sample of the result.
uint64_t state_advance(uint64_t key);

uint64_t state_digest(void);
