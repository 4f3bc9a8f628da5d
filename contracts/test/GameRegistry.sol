// SPDX-License-Identifier: UNLICENSED
pragma solidity ^0.8.28;

import {ArbiterGame} from "../src/ArbiterGame.sol";

/// @title A mock of AnchorStateRegistry, without access control. As there, a new game type voids no existing game.
contract GameRegistry {
    uint32 public respectedGameType;
    uint64 public retirementTimestamp;

    function setRespectedGameType(uint32 gameType) external {
        respectedGameType = gameType;
    }

    function updateRetirementTimestamp() external {
        retirementTimestamp = uint64(block.timestamp);
    }

    function isGameClaimValid(ArbiterGame game) external view returns (bool) {
        return game.wasRespectedGameTypeWhenCreated() && game.createdAt() > retirementTimestamp;
    }
}
