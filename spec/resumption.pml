/*
 * Search data in one direction of one link, across its connections (src/net).
 *
 * The sender keeps each message until it is acknowledged. A connection can fail with any suffix of
 * its messages and acknowledgements undelivered. The hello of the next one has the number of the
 * oldest kept message, and the sender starts there. It can instead discard all messages, as after
 * a failed dial, or forget the receiver, as it does a worker that has left.
 *
 * Properties:
 * - The receiver delivers messages in order, and none twice.
 * - It skips only discarded messages, and gets every other one once a connection lasts.
 */

#define MESSAGE_COUNT 4
#define MAX_FAILURE_COUNT 3

chan data = [MESSAGE_COUNT] of { byte }; /* The message's identity, which is a ghost. */
chan acknowledgements = [1] of { byte };

/* The sender has the messages from first_message to message_count, and has sent sent_count of them
 * on this connection. */
byte first_message, message_count, sent_count;
byte first_sequence;
/* The receiver. */
byte connection_sequence, new_sequence;
/* Ghosts. */
byte failure_count, next_message;
bool is_discarded[MESSAGE_COUNT];

inline check_skipped_messages(end) {
  do
  :: next_message < end -> assert(is_discarded[next_message]); next_message++
  :: else -> break
  od
}

inline discard_messages() {
  do
  :: first_message < message_count ->
    is_discarded[first_message] = true;
    first_message++;
#ifndef OMIT_SEQUENCE_OF_DISCARDED
    first_sequence++
#endif
  :: else -> break
  od
}

active proctype Link() {
  byte value;
  do
  :: d_step { message_count < MESSAGE_COUNT -> message_count++ }
  :: d_step { first_message + sent_count < message_count -> data ! first_message + sent_count; sent_count++ }
  :: d_step {
      data ? value;
#ifdef OMIT_DUPLICATE_CHECK
      new_sequence = 0;
#endif
      connection_sequence++;
      if
      :: connection_sequence > new_sequence ->
        new_sequence = connection_sequence;
        assert(value >= next_message);
        check_skipped_messages(value);
        next_message++
      :: else
      fi;
      value = 0
    }
  :: d_step {
      empty(acknowledgements) && connection_sequence > first_sequence ->
      acknowledgements ! connection_sequence
    }
  :: d_step {
      acknowledgements ? value;
      assert(value - first_sequence <= sent_count);
      sent_count = sent_count - (value - first_sequence);
      first_message = first_message + (value - first_sequence);
      first_sequence = value;
      value = 0
    }
  :: atomic {
      failure_count < MAX_FAILURE_COUNT ->
      failure_count++;
      do
      :: data ? _
      :: acknowledgements ? _
      :: empty(data) && empty(acknowledgements) -> break
      od;
#ifdef OMIT_RESENDING
      first_message = first_message + sent_count;
      first_sequence = first_sequence + sent_count;
#endif
      sent_count = 0;
      if
      :: true
      :: true -> discard_messages()
      :: true ->
        discard_messages();
#ifdef OMIT_INITIAL_SEQUENCE
        first_sequence = 0
#else
        first_sequence = message_count + failure_count /* The process's messages to all peers. */
#endif
      fi;
      connection_sequence = first_sequence
    }
  :: timeout -> check_skipped_messages(MESSAGE_COUNT); break
  od
}
