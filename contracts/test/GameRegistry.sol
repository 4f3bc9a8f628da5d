// SPDX-License-Identifier: UNLICENSED
pragma solidity ^0.8.28;

import {ArbiterGame} from "../src/ArbiterGame.sol";
import {IDisputeGameFactory} from "../src/OpStack.sol";
import {ExpiringPause} from "./ExpiringPause.sol";

/// @title A test double of AnchorStateRegistry 3.3.0, without the anchor and the blacklist.
/// @dev As there, a new registry retires every earlier game, and a new game type voids no existing game.
contract GameRegistry {
    IDisputeGameFactory public immutable disputeGameFactory;
    uint256 public immutable disputeGameFinalityDelaySeconds;
    ExpiringPause private immutable _superchainConfig;
    uint32 public respectedGameType;
    uint64 public retirementTimestamp = uint64(block.timestamp);

    error AnchorStateRegistry_Unauthorized();

    modifier onlyGuardian() {
        require(msg.sender == _superchainConfig.guardian(), AnchorStateRegistry_Unauthorized());
        _;
    }

    constructor(ExpiringPause superchainConfig, IDisputeGameFactory factory, uint32 gameType, uint256 finalityDelay) {
        _superchainConfig = superchainConfig;
        disputeGameFactory = factory;
        respectedGameType = gameType;
        disputeGameFinalityDelaySeconds = finalityDelay;
    }

    function setRespectedGameType(uint32 gameType) external onlyGuardian {
        respectedGameType = gameType;
    }

    function updateRetirementTimestamp() external onlyGuardian {
        retirementTimestamp = uint64(block.timestamp);
    }

    function isGameClaimValid(ArbiterGame game) external view returns (bool) {
        return isGameProper(game) && game.wasRespectedGameTypeWhenCreated()
            && block.timestamp > game.resolvedAt() + disputeGameFinalityDelaySeconds;
    }

    function isGameProper(ArbiterGame game) public view returns (bool) {
        (uint32 gameType, bytes32 rootClaim, bytes memory extraData) = game.gameData();
        (address listed,) = disputeGameFactory.games(gameType, rootClaim, extraData);
        return listed == address(game) && game.anchorStateRegistry() == address(this)
            && game.createdAt() > retirementTimestamp;
    }
}
