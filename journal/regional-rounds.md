# Closing on received updates

## Problem

Across regions, a round had its usual updates at 5.0 to 5.2 s and closed at 6.4 s ([time-breakdown](time-breakdown.md)).

## Decision

A round closes on received updates, and reopens if it loses them.
