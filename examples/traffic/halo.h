// The traffic of every step. Ranks stand in a ring and talk to the nearest on both sides, or, with
// --sinks, every sender talks to every sink and hears nothing back.
#pragma once

#include <stdint.h>

void halo_create(void);
void halo_exchange(void);

// Waits for the sends that --window has left unfinished.
void halo_finish(void);

// The messages that a rank sends in a step, if neither it nor a neighbour is busy.
uint64_t halo_messages_per_step(void);
