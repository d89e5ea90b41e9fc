// Messages that their receiver can check alone: each pair of ranks numbers its messages, and the
// payload follows from the pair, the number and a stamp of the sender's history.
#pragma once

#include <mpi.h>
#include <stddef.h>
#include <stdint.h>

enum { pair_tag, first_halo_tag };

void messages_create(void);

// The words that a message of about this size takes.
size_t message_words(uint64_t bytes);

// The words of the next halo message to this rank.
size_t message_draw_words(int destination);

// Makes the next message to this rank.
void message_fill(uint64_t* message, size_t words, int destination);

// Fails the job unless this is the next message from its sender, unharmed. Returns a hash of it.
uint64_t message_accept(const uint64_t* message, const MPI_Status* status);

uint64_t messages_sent(void);
