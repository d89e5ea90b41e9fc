// The record of every message that a rank sent and received, for check_record.py.
#pragma once

#include <stddef.h>
#include <stdint.h>

typedef enum { record_sent, record_received, record_end } RecordKind;

// All three do nothing unless --record was given.
void record_open(void);
void record_message(RecordKind kind, int peer, uint64_t sequence, const uint64_t* words,
                    size_t count);
void record_close(void);
