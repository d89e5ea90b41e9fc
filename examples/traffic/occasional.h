// Traffic beside the halos. Each checks what it gets and folds it into the rank's digest.
#pragma once

#include <stdbool.h>

void occasional_create(void);

// A reduction over the senders. Returns whether any of them wants to stop.
bool reduce(bool wants_to_stop);

// Passes one large message round the ring of senders.
void pass_large_message(void);

void talk_to_all(void);
void talk_to_each(void);
void talk_to_far_ranks(void);
